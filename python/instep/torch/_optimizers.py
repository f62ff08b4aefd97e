"""Saving and loading an optimizer, so that it goes on exactly as one that was never loaded."""

import contextlib
from typing import Any

import torch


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


def save_optimizer(optimizer: torch.optim.Optimizer) -> dict[str, Any]:
    """Merely reading `optimizer.state[parameter]` adds an empty entry, which must not change the state's hash."""
    saved = optimizer.state_dict()
    entries = sorted(saved["state"].items(), key=lambda entry: str(entry[0]))
    return saved | {"state": {key: entry for key, entry in entries if not isinstance(entry, dict) or entry}}


def load_optimizer(optimizer: torch.optim.Optimizer, saved: dict[str, Any]) -> None:
    with _in_place(optimizer, saved):
        optimizer.load_state_dict(saved)
    # PyTorch casts what it loads to the parameter's type, and keeps the strides that it is given. Either would
    # round the next step differently from a worker that never loaded anything.
    for index, parameter in enumerate(parameters_of(optimizer)):
        for key, value in saved["state"].get(index, {}).items():
            if isinstance(value, torch.Tensor):
                loaded = optimizer.state[parameter]
                model = parameter if value.shape == parameter.shape else value
                rebuilt = torch.empty_like(model, dtype=value.dtype, device=loaded[key].device)
                # The saved tensor itself is kept if it can be, since it may share memory with another.
                fits = (rebuilt.stride(), rebuilt.device) == (value.stride(), value.device)
                loaded[key] = value if fits else rebuilt.copy_(value)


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
            tensors = {key: value for key, value in values.items() if isinstance(value, torch.Tensor)}
            replace_items(group, loaded | tensors)
        replace_items(state, dict(optimizer.state))
        optimizer.param_groups, optimizer.state = groups, state

    return optimizer.register_load_state_dict_post_hook(refill, prepend=True)


def replace_items(target: dict[Any, Any], items: dict[Any, Any]) -> None:
    target.clear()
    target.update(items)
