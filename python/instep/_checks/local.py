"""The argument `local=` of `join`: what `apply` may change although it is not saved."""

import numbers
import types
from collections.abc import Sequence

from .._errors import UnsupportedType


class Local:
    """Objects, and names of variables or attributes, that are each worker's own."""

    def __init__(self, items: Sequence[object]) -> None:
        if not isinstance(items, list | tuple | set | frozenset):
            raise UnsupportedType(
                f"local must be a list of objects and names, not a {type(items).__name__}\n"
                'hint: put it in brackets, as in local=[meter] or local=["took"]'
            )
        for each in items:
            if isinstance(each, numbers.Number):
                raise UnsupportedType(
                    f"local has the number {each!r}, which can't say where it is kept\n"
                    'hint: give the name of its variable or attribute, as in local=["count"]'
                )
            if isinstance(each, str) and "." in each:
                raise UnsupportedType(
                    f'local has "{each}", which is no name of a variable or an attribute\n'
                    f'hint: give the last name alone, as in local=["{each.rpartition(".")[2]}"], or the object itself'
                )
        self.items = [each for each in items if each is not None]
        self.names = {each for each in self.items if isinstance(each, str)}
        self.ids = {id(each) for each in self.items if not isinstance(each, str)}
        self._methods = [each for each in self.items if type(each) is types.MethodType]

    def has(self, value: object) -> bool:
        # Each look-up of a method makes a new object.
        return id(value) in self.ids or (type(value) is types.MethodType and value in self._methods)
