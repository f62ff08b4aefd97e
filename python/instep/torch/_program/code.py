"""The functions that some code may call, as far as its names show."""

import contextlib
import types
from collections.abc import Iterable, Iterator

from ..._checks.objects import is_library


def reachable(classes: Iterable[type], methods: Iterable[str], more: Iterable[object] = ()) -> list[types.FunctionType]:
    """Those methods and `more`, and what they lead to in the packages of those classes and in the program."""
    bases = {base for kind in classes for base in kind.__mro__ if not _is_foundation(base)}
    packages = {_package(base.__module__) for base in bases}
    names = set(methods)
    found: dict[types.FunctionType, None] = {}
    waiting: list[object] = [*more, *(vars(base).get(name) for base in bases for name in names)]
    while waiting:
        value = waiting.pop()
        if type(value) in (staticmethod, classmethod, property):
            value = getattr(value, "fget" if type(value) is property else "__func__")
        if type(value) is not types.FunctionType or value in found:
            continue
        if is_library(module := value.__globals__.get("__name__", "")) and _package(module) not in packages:
            waiting.append(vars(value).get("__wrapped__"))
            continue
        found[value] = None
        new_names = names_in(value) - names
        names |= new_names
        waiting += variables_of(value)
        waiting += [vars(base)[name] for base in bases for name in new_names & vars(base).keys()]
    return list(found)


def variables_of(function: types.FunctionType) -> list[object]:
    """The values in its closure, and those of the global variables that it names."""
    values = [function.__globals__[name] for name in names_in(function) if name in function.__globals__]
    for cell in function.__closure__ or ():
        with contextlib.suppress(ValueError):
            values.append(cell.cell_contents)
    return values


def names_in(function: types.FunctionType) -> set[str]:
    return {name for code in codes_in(function.__code__) for name in code.co_names}


def codes_in(code: types.CodeType) -> Iterator[types.CodeType]:
    """The code itself, and that of the functions and comprehensions inside it."""
    yield code
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from codes_in(constant)


def _is_foundation(kind: type) -> bool:
    return kind is object or kind.__module__ == "torch.nn.modules.module" or kind.__module__.startswith("torch.optim")


def _package(module: str) -> str:
    """PyTorch counts as one package for each of its files, since everything in it leads to everything else."""
    package = module.partition(".")[0]
    return module if package == "torch" else package
