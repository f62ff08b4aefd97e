"""Saving and loading an optimizer, so that it goes on exactly as one that was never loaded."""

import contextlib
from collections import deque
from collections.abc import Iterable
from typing import Any

import torch

from ._guard import leaves
from ._objects import Objects
from ._values import _KIND, Unsavable, Values

Loaded = dict[int, tuple[Any, Any]]
"""Each saved container that has been loaded, and what stands for it, by the address of the saved one."""


def parameters_of(optimizer: torch.optim.Optimizer) -> list[torch.nn.Parameter]:
    return [parameter for group in optimizer.param_groups for parameter in group["params"]]


def inner_optimizers(optimizer: torch.optim.Optimizer) -> list[torch.optim.Optimizer]:
    """Those that it wraps, at any depth."""
    found = []
    for value in vars(optimizer).values():
        for each in (
            value.values() if isinstance(value, dict) else value if isinstance(value, list | tuple) else [value]
        ):
            if isinstance(each, torch.optim.Optimizer) and each is not optimizer:
                found += [each, *inner_optimizers(each)]
    return list(dict.fromkeys(found))


def is_custom(optimizer: torch.optim.Optimizer) -> bool:
    return not type(optimizer).__module__.startswith("torch.optim.")


def save_optimizer(optimizer: torch.optim.Optimizer, objects: Objects | None) -> dict[str, Any]:
    """Merely reading `optimizer.state[parameter]` adds an empty entry, which must not change the state's hash.

    Args:
        objects: For a hand-written optimizer, what encodes the entries that hold objects of the program's classes.
    """
    saved = optimizer.state_dict()
    entries = sorted(saved["state"].items(), key=lambda entry: str(entry[0]))
    state = {key: entry for key, entry in entries if not isinstance(entry, dict) or entry}
    if objects is not None:
        values = Values(parameters_of(optimizer))
        for key, entry in state.items():
            try:
                state[key] = values.encode(entry)
            except Unsavable:
                # The library saves a few more types as they are, and names any other in its error.
                with contextlib.suppress(Unsavable):
                    state[key] = {_KIND: "objects", "entry": objects.encode(entry), "shared": objects.shared_in(entry)}
    return saved | {"state": state}


def plain_entries(optimizer: torch.optim.Optimizer) -> dict[int, Any]:
    """The entries of its `state` that hold containers and are saved as they are, by the index of the parameter."""
    parameters = parameters_of(optimizer)
    values = Values(parameters)
    found = {}
    for index, entry in enumerate(map(optimizer.state.get, parameters)):
        if isinstance(entry, dict) and any(isinstance(value, dict | list) for value in entry.values()):
            with contextlib.suppress(Unsavable):
                if values.encode(entry) is entry:
                    found[index] = dict(entry)
    return found


def load_optimizer(
    optimizer: torch.optim.Optimizer, saved: dict[str, Any], made: Loaded, objects: Objects | None
) -> None:
    parameters = parameters_of(optimizer)
    values = Values(parameters)
    olds = {index: optimizer.state.get(parameter) for index, parameter in enumerate(parameters)}
    shared = {}

    def decode(key: Any, entry: Any) -> Any:
        if objects is not None and isinstance(entry, dict) and entry.get(_KIND) == "objects":
            shared[key] = entry["shared"]
            return objects.decode(entry["entry"], olds.get(key))
        return values.decode(entry, olds.get(key))

    # A first step makes the entries in the order of the parameters, and a sum over them rounds differently in another.
    keys = sorted(saved["state"], key=lambda key: key if isinstance(key, int) else len(parameters))
    saved = saved | {"state": {key: decode(key, saved["state"][key]) for key in keys}}
    with _in_place(optimizer, saved), _hiding_what_cannot_be_cast(optimizer):
        optimizer.load_state_dict(saved)
    for index, parameter in enumerate(parameters):
        if index in saved["state"]:
            entry = _as_saved(optimizer.state[parameter], saved["state"][index], parameter)
            optimizer.state[parameter] = _tied_as_saved(entry, saved["state"][index], made)
    # PyTorch has copied the groups, which may share containers with the attributes. Those are loaded already.
    held = {id(it): (it, it) for it in vars(optimizer).values() if isinstance(it, dict | list)} | made
    for group, settings in zip(optimizer.param_groups, saved["param_groups"], strict=True):
        group |= {key: held[id(value)][1] for key, value in settings.items() if id(value) in held}
    if objects is not None:
        for key, pairs in shared.items():
            objects.share_again(optimizer.state[parameters[key] if key in olds else key], pairs)


def _tied_as_saved(loaded: Any, saved: Any, made: Loaded) -> Any:
    """PyTorch makes a container for each place, also if several had the same."""
    if type(loaded) is not type(saved) or type(saved) not in (dict, list, tuple) or len(loaded) != len(saved):
        return loaded
    if isinstance(saved, tuple):
        return tuple(_tied_as_saved(*pair, made) for pair in zip(loaded, saved, strict=True))
    if id(saved) not in made:
        made[id(saved)] = saved, loaded
        for key in loaded.keys() & saved.keys() if isinstance(saved, dict) else range(len(saved)):
            loaded[key] = _tied_as_saved(loaded[key], saved[key], made)
    return made[id(saved)][1]


class _Hidden:
    """Stands in for a value while PyTorch loads the state."""


def _hiding_what_cannot_be_cast(optimizer: torch.optim.Optimizer) -> contextlib.AbstractContextManager[object]:
    """PyTorch rebuilds each iterable by calling its class with a generator, which fails for a namedtuple or an array.

    This is a hook, so that a subclass's own `load_state_dict` still gets the values.
    """
    if not hasattr(optimizer, "_optimizer_load_state_dict_pre_hooks"):
        return contextlib.nullcontext()
    count = len(parameters_of(optimizer))

    def hide(value: Any) -> Any:
        if isinstance(value, dict):
            return {key: hide(item) for key, item in value.items()}
        if type(value) in (list, tuple, deque):
            return type(value)(map(hide, value))
        is_cast_rightly = isinstance(value, torch.Tensor | set) or type(value) in (str, bytes)
        return _Hidden() if isinstance(value, Iterable) and not is_cast_rightly else value

    def hook(_: object, saved: dict[str, Any]) -> dict[str, Any]:
        state = {key: hide(entry) if key in range(count) else entry for key, entry in saved["state"].items()}
        return saved | {"state": state}

    return optimizer.register_load_state_dict_pre_hook(hook)


def _as_saved(loaded: Any, saved: Any, parameter: torch.nn.Parameter) -> Any:
    """Undoes what PyTorch does to an entry of the state that it loads, at any depth.

    It casts each tensor to the parameter's type, which would round the next step differently from a worker that never
    loaded anything. It also garbles strings, drops a deque's limit, and makes a plain dict of a Counter.
    """
    if isinstance(loaded, _Hidden):
        return saved
    if isinstance(saved, torch.Tensor) and isinstance(loaded, torch.Tensor):
        return _on_device(saved, loaded.device, parameter)
    if isinstance(saved, dict) and isinstance(loaded, dict):
        values = {key: _as_saved(it, saved[key], parameter) if key in saved else it for key, it in loaded.items()}
        target = loaded if type(loaded) is type(saved) else saved
        # The `update` of a Counter would count.
        for key, value in values.items():
            target[key] = value
        return target
    if isinstance(saved, list | tuple | deque) and type(loaded) is type(saved) and len(loaded) == len(saved):
        items = [_as_saved(*pair, parameter) for pair in zip(loaded, saved, strict=True)]
        return deque(items, saved.maxlen) if isinstance(saved, deque) else type(saved)(items)
    if isinstance(saved, str) and isinstance(loaded, str):
        return saved
    return loaded


def _on_device(saved: torch.Tensor, device: torch.device, parameter: torch.Tensor) -> torch.Tensor:
    """The saved tensor with its own strides, which are part of the state.

    The stride of an axis of length one is not, and fused kernels want that to be the parameter's.
    """
    is_like_parameter = saved.shape == parameter.shape and all(
        extent == 1 or ours == theirs
        for extent, ours, theirs in zip(saved.shape, saved.stride(), parameter.stride(), strict=True)
    )
    strides = parameter.stride() if is_like_parameter else saved.stride()
    # The saved tensor itself is kept if it can be, since it may share memory with another.
    if saved.device == device:
        return saved if saved.stride() == strides else saved.as_strided(saved.shape, strides)
    return saved.new_empty_strided(saved.shape, strides, device=device).copy_(saved)


def _in_place(optimizer: torch.optim.Optimizer, saved: dict[str, Any]) -> contextlib.AbstractContextManager[object]:
    """Makes a load refill the optimizer's groups, its state and its tensor settings, which PyTorch would replace.

    Every worker loads when it joins. A program that has kept a group or a tensor `lr`, or an optimizer that wraps
    another, would then change objects that nothing reads. This is a hook, since a subclass may link to what it finds
    after the load.
    """
    if not hasattr(optimizer, "_optimizer_load_state_dict_post_hooks"):
        return contextlib.nullcontext()
    groups, state = optimizer.param_groups, optimizer.state

    def refill(_: object) -> None:
        for group, loaded, values in zip(groups, optimizer.param_groups, saved["param_groups"], strict=True):
            # The saved tensors are the group's own, refilled, wherever those fit.
            tensors = {key: value for key, value in values.items() if _has_tensors(value)}
            # A `__setstate__` may add defaults for old checkpoints, which a worker that has not loaded lacks.
            kept = {key: value for key, value in loaded.items() if key in values or key in group}
            replace_items(group, kept | tensors)
        replace_items(state, dict(optimizer.state))
        optimizer.param_groups, optimizer.state = groups, state

    return optimizer.register_load_state_dict_post_hook(refill, prepend=True)


def _has_tensors(value: object) -> bool:
    return any(isinstance(leaf, torch.Tensor) for _, leaf in leaves("", value))


def replace_items(target: dict[Any, Any], items: dict[Any, Any]) -> None:
    target.clear()
    target.update(items)
