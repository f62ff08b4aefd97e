"""Refuses a group whose processes begin with different states, since the first load gives all of them the same.

A value that was meant to be each process's own, such as its rank or a mask of its rows, would be lost in silence.
Only weights may differ, since they are drawn at random. See journal/bugs/6302-processes-begin-differently.md.
"""

import hashlib
import reprlib
from collections.abc import Callable, Iterator, Mapping

import numpy as np

from .._errors import UsageError
from .._process.group import gather
from .._state.places import is_array
from .._state.summary import summary

_PLAIN = int, float, str, bytes, np.generic, type(None)


def check_state_is_alike(state: object) -> None:
    """For `instep.join`. Nothing says which arrays of such a state are weights, so only the rest is compared."""
    check_are_alike({name: value for name, value in leaves(state) if not is_array(value)}, lambda _: False)


def check_are_alike(values: Mapping[str, object], may_differ: Callable[[object], bool]) -> None:
    """Every process calls it, with the values of its state by name. `may_differ` is asked only about those that do."""
    own = {name: _digest(text) for name, text in summary(values)}
    if len(set(gather("the digest of the first state", _digest(repr(sorted(own.items())))))) == 1:
        return
    digests = gather("the first state", own)
    names = sorted({name for each in digests for name, _ in each.items() ^ digests[0].items()})
    objections = {name: _shown(values, name) for name in names if name not in values or not may_differ(values[name])}
    objected = gather("the differences of the first states", objections)
    if name := min((name for each in objected for name in each), default=None):
        process = next(number for number, each in enumerate(digests) if each.get(name) != digests[0].get(name))
        first, other = (objected[number].get(name, "a tensor") for number in (0, process))
        raise UsageError(
            f'the initial states of processes 0 and {process} of this worker differ in "{name}" ({first}, and '
            f"{other}), and join() would give both the first one's\nhint: give every process the same seed and the "
            "same checkpoint. Keep a tensor of a process's own rows as a DTensor. Ask for the rank where it is used, "
            "or pass the name of its attribute to join() in local=[...]"
        )


def leaves(tree: object, name: str = "") -> Iterator[tuple[str, object]]:
    """The arrays and the plain values. Anything else is refused when the state is first read."""
    if isinstance(tree, dict | list | tuple):
        for key, value in tree.items() if isinstance(tree, dict) else enumerate(tree):
            yield from leaves(value, f"{name}/{key}" if name else str(key))
    elif isinstance(tree, _PLAIN) or is_array(tree):
        yield name, tree


def _digest(text: str) -> bytes:
    return hashlib.blake2b(text.encode(errors="backslashreplace"), digest_size=8).digest()


def _shown(values: Mapping[str, object], name: str) -> str:
    if name not in values:
        return "nothing"
    return "a tensor" if is_array(values[name]) else reprlib.repr(values[name])
