"""Refuses a hand-written optimizer that stores a time. No replay could match its hashes, and a lone worker can't tell.

If its code can read a clock, its first step is taken twice from the same state, a second apart.
"""

import time
import types
from collections.abc import Callable, Iterable, Sequence
from contextlib import AbstractContextManager
from typing import Any

import numpy as np
import torch

from .._errors import UsageError, changed_state
from .._tensors import from_torch
from ._attributes import Saved, first_difference
from ._code import names_in, reachable, variables_of
from ._state import State
from ._trees import leaves, with_copied_containers

_CLOCK_MODULES = frozenset(["time", "datetime", "timeit", "uuid"])
_PAUSE_S = 1.0
"""An optimizer may count whole seconds."""
_LARGEST_COMPARED = 4096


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


def step_twice(
    step: Callable[[], None], trial: AbstractContextManager[None], state: State, model: torch.nn.Module
) -> str | None:
    """Takes the step, undoes it, and takes it again. Returns the name of something that came out differently.

    The first try runs inside `trial`, which puts the random generators back.
    """
    objects = state.objects.save()
    trees = with_copied_containers({name: part.state_dict() for name, part in state.extras.items()})
    gradients = {parameter: parameter.grad for parameter in model.parameters()}
    buffers = [(module, name, buffer) for module in model.modules() for name, buffer in module._buffers.items()]
    arrays = [*gradients, *gradients.values(), *model.buffers(), *objects.arrays.values()]
    restore_arrays = _backup([*arrays, *(leaf for _, leaf in leaves("", trees))])
    with trial:
        step()
    first = _read(state)

    restore_arrays()
    for parameter, gradient in gradients.items():
        parameter.grad = gradient
    for module, name, buffer in buffers:
        module._buffers[name] = buffer
    state.objects.undo(objects)
    for name, part in state.extras.items():
        part.load_state_dict(trees[name])
    time.sleep(_PAUSE_S)
    step()
    second = _read(state)
    odd = first[1].items() ^ second[1].items()
    return first_difference(first[0], second[0]) or min((name for name, _ in odd), default=None)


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


def _backup(values: Iterable[object]) -> Callable[[], None]:
    """Copies the arrays on their own devices. Returns a function that gives each its memory and its values back."""
    distinct = {id(each): each for each in values}.values()
    tensors = [(each, each.data, each.data.clone()) for each in distinct if isinstance(each, torch.Tensor)]
    arrays = [(each, each.copy()) for each in distinct if isinstance(each, np.ndarray) and each.flags.writeable]

    def restore() -> None:
        for tensor, memory, copy in tensors:
            # One that is expanded can't be written to.
            tensor.data = memory if 0 in memory.stride() else memory.copy_(copy)
        for array, elements in arrays:
            array[...] = elements

    return restore
