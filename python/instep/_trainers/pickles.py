"""Values that pass from one worker to another in the format of `torch.save`. Loading them calls no other code than the
constructors of plain data and of the program's own classes."""

import dataclasses
import enum
import hashlib
import io
import pickle
import sys
import types
from typing import Any

import torch

from .._checks.objects import is_library
from .._errors import UsageError

_DATA = {
    "builtins": "bool bytearray bytes complex dict float frozenset int list range set slice str tuple",
    "collections": "Counter OrderedDict defaultdict deque",
    "datetime": "date datetime time timedelta timezone",
    "pathlib": "Path PosixPath PurePosixPath",
    "argparse": "Namespace",
    "types": "SimpleNamespace",
    "decimal": "Decimal",
    "fractions": "Fraction",
    "random": "Random",
    "uuid": "UUID",
    "_codecs": "encode",
    "numpy": "_frombuffer _reconstruct dtype ndarray scalar",
    "torch": "Size device _rebuild_parameter _rebuild_tensor_v2 _rebuild_tensor_v3",
    "lightning": "AttributeDict",
}


class Unknown(dict[object, object]):
    """Stands in for an object that can't be loaded, so that the rest can."""

    def __init__(self, *_: object) -> None: ...
    def __setstate__(self, _: object) -> None: ...
    def extend(self, _: object) -> None: ...

    def __reduce__(self) -> str:
        raise pickle.PicklingError("an unknown object")


def dump(value: object) -> bytes:
    """Raises `UsageError` unless `load` gives all of it back."""
    unknown: list[str] = []
    try:
        torch.save(value, file := io.BytesIO(), pickle_protocol=4)
        load(file.getvalue(), unknown)
    except (pickle.PickleError, AttributeError, TypeError) as error:
        unknown.append(f"an object that can't be pickled ({error})")
    if unknown:
        raise UsageError(
            f"a callback's state has {unknown[0]}, which no other worker could load\n"
            "hint: keep numbers, strings, containers, arrays, tensors and objects of the program's own classes there"
        )
    return file.getvalue()


def load(data: bytes, unknown: list[str] | None = None) -> Any:
    """Adds to `unknown` the names of the classes for which it has put in `Unknown`."""

    class Unpickler(pickle.Unpickler):
        def find_class(self, module: str, name: str) -> Any:
            if _is_data(module.replace("__builtin__", "builtins"), name):
                return super().find_class(module, name)
            if unknown is not None:
                unknown.append(f"{module}.{name}")
            return Unknown

    module = types.SimpleNamespace(Unpickler=Unpickler, __name__=__name__)
    return torch.load(io.BytesIO(data), map_location="cpu", pickle_module=module, weights_only=False)


def _is_data(module: str, name: str) -> bool:
    if name in _DATA.get(module.partition(".")[0], "").split():
        return True
    found: Any = sys.modules.get(module)
    for part in name.split("."):
        found = getattr(found, part, None)
    if isinstance(found, torch.dtype) or f"{module}.{name}" in torch._weights_only_unpickler._get_allowed_globals():
        return True
    if any(found is each for each in torch.serialization.get_safe_globals()):
        return True
    return isinstance(found, type) and (
        issubclass(found, enum.Enum) or dataclasses.is_dataclass(found) or not is_library(found.__module__)
    )


class _ByValue(pickle.Pickler):
    def persistent_id(self, value: object) -> object:
        return repr(value.tolist()) if isinstance(value, torch.Tensor) else None


def digest(value: object) -> bytes | None:
    """It changes when the value does, and takes far less time than `dump`. `None` if the value can't be pickled."""
    try:
        _ByValue(file := io.BytesIO()).dump(value)
    except (pickle.PickleError, AttributeError, TypeError):
        return None
    return hashlib.blake2b(file.getvalue(), digest_size=16).digest()
