"""Refuses a hand-written optimizer that stores a time. No replay could match its hashes, and a lone worker can't tell.

If its code can read a clock, its first step is taken twice from the same state, a second apart. So is a later step
that is the first to store a value in some place. See journal/bugs/time-stored-after-the-first-step.md.
"""

import re
import time
import types
from collections.abc import Callable, Iterable, Sequence
from typing import Any

import numpy as np
import torch

from ..._arrays.tensors import from_torch
from ..._arrays.view import local_part
from ..._errors import UsageError, changed_state
from ..._process.memory import spare_bytes
from .._attributes import Saved, first_difference, new_values
from .._program.code import names_in, reachable, variables_of
from .._program.trees import leaves, with_copied_containers
from .._state.arithmetic import generators_of
from .._state.tree import State

_CLOCK_MODULES = frozenset(["time", "datetime", "timeit", "uuid"])
_PAUSE_S = 1.0
"""An optimizer may count whole seconds."""
_LARGEST_COMPARED = 4096
_MOST_BYTES = 256 << 20
"""A larger state is not copied before every step, since its worker may lack the memory."""
_SHORT_BYTES = 1024
"""An array of this size may hold counts or times."""

_Undo = Callable[[], None]


def can_read_a_clock(optimizers: Sequence[torch.optim.Optimizer], held: Iterable[object]) -> bool:
    """`held` has the objects and functions to which the optimizers refer."""
    values = [getattr(each, "__self__", each) if type(each) is types.MethodType else each for each in held]
    functions = reachable({type(each) for each in (*optimizers, *values)}, ["step", "__call__"], values)
    values += [value for function in functions for value in variables_of(function)]
    return any(map(_is_clock, values)) or any(names_in(function) & _CLOCK_MODULES for function in functions)


def _is_clock(value: Any) -> bool:
    if type(value) is types.ModuleType:
        return value.__name__ in _CLOCK_MODULES
    is_code = type(value) in (type, types.FunctionType, types.BuiltinFunctionType)
    return is_code and value.__module__ in _CLOCK_MODULES


class Rehearsals:
    def __init__(self, state: State, model: torch.nn.Module, device: torch.device) -> None:
        self._state = state
        self._model = model
        self._device = device
        self._places: set[str] = set()
        """Where this process has seen a step store a value, without the numbers in the paths."""

    def step(self, step: Callable[[], None], *, is_first: bool, is_replayed: bool) -> str | None:
        """Takes the step, and may undo it and take it again. Returns the name of what came out differently."""
        before = self._state.objects.save()
        numbers = self._copy_unseen_numbers(before)
        # The hashes judge a replay.
        undo = None
        if is_first or not is_replayed:
            undo = self._prepare_undo(before, _backup if is_first else _backup_if_small)
        undo_in_part = None if undo or is_replayed else self._prepare_undo(before, _backup_numbers)
        step()
        news = self._first_values(before, numbers)
        pause = _PAUSE_S if is_first or not all(isinstance(it, float) and round(it, 3) != it for it in news) else 0
        if undo is not None and (is_first or news):
            return self._repeat(step, undo, pause)
        if undo_in_part is not None and news:
            return self._try_aside(step, undo_in_part, pause)
        return None

    def _repeat(self, step: Callable[[], None], undo: _Undo, pause: float) -> str | None:
        first = _read(self._state)
        undo()
        time.sleep(pause)
        step()
        second = _read(self._state)
        odd = first[1].items() ^ second[1].items()
        return first_difference(first[0], second[0]) or min((name for name, _ in odd), default=None)

    def _try_aside(self, step: Callable[[], None], undo_in_part: _Undo, pause: float) -> str | None:
        """A large state is copied only now. Two tries begin with its large arrays, and with all else as it was before.

        Neither counts, since the step's own result is put back.
        """
        restore_result = self._prepare_undo(_read(self._state)[0], _backup_on_the_host)
        if restore_result is None:
            return None

        def undo() -> None:
            restore_result()
            undo_in_part()

        try:
            undo_in_part()
            step()
            return self._repeat(step, undo, pause)
        except (RuntimeError, ArithmeticError, LookupError, ValueError, TypeError, AssertionError):
            # No real step begins with such a mixture, so the optimizer need not cope with it.
            return None
        finally:
            restore_result()

    def _copy_unseen_numbers(self, saved: Saved) -> dict[str, Any]:
        """The short arrays in host memory that no step of this process has changed."""
        short = {path: it for path, it in saved.arrays.items() if _is_short(it) and getattr(it, "is_cpu", True)}
        return {path: _elements(it) for path, it in short.items() if _place(path) not in self._places}

    def _first_values(self, before: Saved, numbers: dict[str, Any]) -> list[Any]:
        """Those that the step has stored where none before it has, other than counts of steps."""
        after = self._state.objects.save()
        changes = new_values(before, after)
        stored = {_place(path): new for path, old, new in changes if type(old) is not int or new != old + 1}
        for path, old in numbers.items():
            if _is_short(array := after.arrays.get(path)) and _elements(array) != old:
                stored[_place(path)] = array
        firsts = [value for place, value in stored.items() if place not in self._places]
        self._places.update(stored)
        return firsts

    def _prepare_undo(self, objects: Saved, back_up: Callable[[list[Any]], _Undo | None]) -> _Undo | None:
        state, model = self._state, self._model
        trees = with_copied_containers({name: part.state_dict() for name, part in state.extras.items()})
        gradients = {parameter: parameter.grad for parameter in model.parameters()}
        buffers = [(module, name, buffer) for module in model.modules() for name, buffer in module._buffers.items()]
        arrays = [*gradients, *gradients.values(), *model.buffers(), *objects.arrays.values()]
        arrays += [leaf for _, leaf in leaves("", trees)]
        restore_arrays = back_up(arrays)
        if restore_arrays is None:
            return None
        generators = [(each, each.get_state()) for each in generators_of(self._device)]

        def undo() -> None:
            restore_arrays()
            for parameter, gradient in gradients.items():
                parameter.grad = gradient
            for module, name, buffer in buffers:
                module._buffers[name] = buffer
            state.objects.undo(objects)
            for name, part in state.extras.items():
                part.load_state_dict(with_copied_containers(trees[name]))
            for generator, numbers in generators:
                generator.set_state(numbers)

        return undo


def _size(value: object) -> int:
    if isinstance(value, torch.Tensor):
        return value.numel() * value.itemsize
    return value.nbytes if isinstance(value, np.ndarray) else 0


def not_repeatable(path: str) -> UsageError:
    name = next((key for key in reversed(path.split("/")) if key.isidentifier()), path)
    return changed_state(
        f"the optimizer's step gave two values for {path} from one state, so no worker could replay it. It may come "
        f"from a clock\nhint: if it is only for logging, pass local=[{name!r}] to join(). A time must not steer a step"
    )


def _read(state: State) -> tuple[Saved, dict[str, object]]:
    state.objects.forget()
    saved = state.objects.save()
    return saved, _small_values(saved.arrays | {name: part.state_dict() for name, part in state.extras.items()})


def _small_values(tree: object) -> dict[str, object]:
    """Plain values, and a few elements of each array in host memory."""
    values: dict[str, object] = {}
    for name, leaf in leaves("", tree):
        if isinstance(leaf, torch.Tensor):
            leaf = from_torch(leaf, name) if leaf.is_cpu else None
        values[name[1:]] = leaf.flat[:_LARGEST_COMPARED].tobytes() if isinstance(leaf, np.ndarray) else repr(leaf)
    return values


def _place(path: str) -> str:
    return re.sub(r"\d+", "", path)


def _is_short(value: object) -> bool:
    return 0 < _size(value) <= _SHORT_BYTES and getattr(value, "layout", torch.strided) == torch.strided


def _elements(array: Any) -> bytes:
    return bytes((from_torch(array, "") if isinstance(array, torch.Tensor) else array).tobytes())


def _backup_if_small(values: list[Any]) -> _Undo | None:
    return _backup(values) if sum(map(_size, values)) <= _MOST_BYTES else None


def _backup_numbers(values: list[Any]) -> _Undo:
    return _backup(filter(_is_short, values))


def _backup_on_the_host(values: list[Any]) -> _Undo | None:
    return _backup(values, "cpu") if sum(map(_size, values)) <= spare_bytes() else None


def _backup(values: Iterable[object], device: str | None = None) -> _Undo:
    """Copies the arrays, by default on their own devices. Returns what gives each its memory and its values back."""
    distinct = {id(each): each for each in map(local_part, values)}.values()
    tensors = [
        (each, each.data, each.data.to(device, copy=True)) for each in distinct if isinstance(each, torch.Tensor)
    ]
    arrays = [(each, each.copy()) for each in distinct if isinstance(each, np.ndarray) and each.flags.writeable]

    def restore() -> None:
        for tensor, memory, copy in tensors:
            # One that is expanded can't be written to.
            tensor.data = memory if 0 in memory.stride() else memory.copy_(copy)
        for array, elements in arrays:
            array[...] = elements

    return restore
