"""What `join` needs to know about optimizers, and what it refuses before a step is logged."""

import inspect
from collections.abc import Callable, Sequence
from itertools import zip_longest

import torch
from torch.amp.grad_scaler import GradScaler
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau

from ..._arrays.view import is_distributed
from ..._errors import StateMismatch, UnsupportedType, UsageError
from .._adamw.optimizer import AdamW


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


def layers_of(optimizers: Sequence[torch.optim.Optimizer]) -> list[torch.optim.Optimizer]:
    """Each optimizer, followed by those that it wraps."""
    return [layer for optimizer in optimizers for layer in (optimizer, *inner_optimizers(optimizer))]


def is_stock(optimizer_or_scheduler: object) -> bool:
    kind = type(optimizer_or_scheduler)
    return kind is AdamW or kind.__module__.startswith("torch.optim.")


def are_portable(layers: Sequence[torch.optim.Optimizer]) -> bool:
    """Whether all give the same bits on every machine."""
    return bool(layers) and all(isinstance(layer, AdamW) for layer in layers)


def optimized(model: torch.nn.Module, optimizers: Sequence[torch.optim.Optimizer]) -> dict[str, torch.nn.Parameter]:
    """The optimizers' parameters in their own order, under the model's names. Tied weights appear once."""
    names = {parameter: name for name, parameter in model.named_parameters()}
    found: dict[str, torch.nn.Parameter] = {}
    for parameters in map(parameters_of, optimizers):
        if not parameters or not all(parameter in names for parameter in parameters):
            raise UsageError(
                "the optimizer's parameters must be the model's; put several models in a torch.nn.ModuleDict"
            )
        own = {names[parameter]: parameter for parameter in parameters}
        if twice := own.keys() & found.keys():
            raise UsageError(f"{min(twice)} is in two optimizers; give each parameter to one")
        found |= own
    if {each for layer in layers_of(optimizers) for each in parameters_of(layer)} != set(found.values()):
        raise UsageError("an optimizer wraps one with other parameters than its own, which would get no average")
    for name, parameter in found.items():
        if parameter.requires_grad:
            check_is_real(name, parameter)
    return found


def check_is_real(name: str, parameter: torch.Tensor) -> None:
    if parameter.is_complex():
        raise UnsupportedType(
            f"the parameter {name} is complex, and only real gradients can be averaged\n"
            "hint: store torch.view_as_real() of it as the parameter, and call torch.view_as_complex() in forward"
        )


def check_can_step(
    optimizers: Sequence[torch.optim.Optimizer], schedulers: Sequence[LRScheduler], scaler: GradScaler | None
) -> None:
    """Refuses what would otherwise fail in `apply`, with the step already in the log."""
    if any(isinstance(scheduler, ReduceLROnPlateau) for scheduler in schedulers):
        raise UsageError("ReduceLROnPlateau needs a metric: put it in extra_state=, and step it in on_apply=")
    for scheduler in schedulers:
        if not any(layer in optimizers for layer in layers_of([getattr(scheduler, "optimizer", optimizers[0])])):
            raise UsageError("a scheduler belongs to an optimizer that was not given to join()")
    for optimizer in optimizers:
        if isinstance(optimizer, torch.optim.LBFGS | torch.optim.SparseAdam) or needs_arguments(type(optimizer).step):
            raise UsageError(f"{type(optimizer).__name__} can't be used: it gets dense gradients, and no closure")
        is_half = any(each.dtype == torch.float16 and each.requires_grad for each in parameters_of(optimizer))
        if is_half and scaler is not None and scaler.is_enabled():
            raise UsageError("a GradScaler can't unscale float16 gradients: keep the model in float32, under autocast")
        is_mixed = len(set(map(is_distributed, parameters_of(optimizer)))) > 1
        if is_mixed and scaler is not None and scaler.is_enabled():
            raise UsageError("a GradScaler can't unscale sharded and plain gradients together: shard the root too")
    for scheduler in schedulers:
        if needs_arguments((kind := type(scheduler)).step):
            raise UsageError(f"{kind.__name__}.step needs arguments: put it in extra_state=, and step it in on_apply=")


def needs_arguments(method: Callable[..., object]) -> bool:
    try:
        inspect.signature(method).bind("self")
    except TypeError:
        return True
    return False


class Order:
    """The names of each optimizer's parameters. An optimizer's state is saved by their positions."""

    def __init__(self, parameters: dict[str, torch.nn.Parameter], optimizers: Sequence[torch.optim.Optimizer]) -> None:
        names = {parameter: name for name, parameter in parameters.items()}
        groups = [group["params"] for optimizer in optimizers for group in optimizer.param_groups]
        self._groups = ["\n".join(names[parameter] for parameter in group) for group in groups]

    def state_dict(self) -> list[str]:
        return list(self._groups)

    def load_state_dict(self, state: list[str]) -> None:
        for index, groups in enumerate(zip_longest(self._groups, state, fillvalue="")):
            for ours, jobs in zip_longest(*(group.splitlines() for group in groups), fillvalue="nothing"):
                if ours != jobs:
                    raise StateMismatch(
                        f"group {index} of this worker's optimizers has {ours} where the job's has {jobs}, so one "
                        "parameter would get another's moments\n"
                        "hint: give the optimizer the same parameters in the same order in every process. "
                        "If its groups are made from sets, use sorted()"
                    )
