"""Steps the schedulers, and refuses one that would begin again on every worker that loads the state."""

import gc
from collections.abc import Callable, Container, Sequence
from typing import Any

import torch
from torch.optim.lr_scheduler import LRScheduler, OneCycleLR

from ..._checks.objects import attributes_of
from ..._errors import UsageError
from .search import Search
from .trees import leaves
from .wrappers import unwrapped

_MARK = 0x1257E9_5C4ED
"""A value of a counter that no state holds by chance."""


def step_scheduler(scheduler: LRScheduler) -> None:
    """Steps it, but holds a `OneCycleLR` at its last rate.

    PyTorch raises an error past `total_steps`, and no worker could then apply that step. A job gets there when its
    samples last longer than planned, because it has had fewer workers for a while.
    """
    try:
        scheduler.step()
    except ValueError:
        if not any(cycle.last_epoch > cycle.total_steps for cycle in _cycles(scheduler)):
            raise
    for cycle in _cycles(scheduler):
        if cycle.last_epoch >= cycle.total_steps:
            for group in cycle.optimizer.param_groups:
                # Linear annealing overshoots to a negative rate.
                if group["lr"] < 0:
                    group["lr"] *= 0
                    group["lr"] += group["min_lr"]


def with_inner_schedulers(schedulers: Sequence[Any]) -> list[Any]:
    return [it for each in schedulers for it in (each, *with_inner_schedulers(getattr(each, "_schedulers", ())))]


def _cycles(scheduler: Any) -> list[Any]:
    return [each for each in with_inner_schedulers([scheduler]) if isinstance(each, OneCycleLR)]


def is_scheduler(part: object, optimizers: Sequence[torch.optim.Optimizer]) -> bool:
    """Whether it has a `step` and holds one of the optimizers. A trainer would hold the model too."""
    if isinstance(part, torch.nn.Module) or not hasattr(type(part), "step"):
        return False
    held = attributes_of(part).values()
    has_optimizer = any(unwrapped(value) is optimizer for value in held for optimizer in optimizers)
    return has_optimizer and not any(isinstance(value, torch.nn.Module) for value in held)


def check_all_are_saved(
    search: Search, optimizers: Sequence[Any], held: Container[int], saved: Callable[[], Any]
) -> None:
    """Raises `UsageError` if the program has a scheduler for one of the optimizers that the state leaves out.

    Args:
        held: The identities of the objects that are saved by their attributes.
        saved: Returns the `state_dict` of each other part.
    """

    def unsaved() -> list[str]:
        # An optimizer does not know its schedulers, so only the garbage collector can list them.
        found = (each for each in search.find().schedulers if id(each) not in held)
        ours = [each for each in found if unwrapped(getattr(each, "optimizer", None)) in optimizers]
        return [type(each).__name__ for each in ours if not shows_in(saved, each)]

    if not unsaved():
        return
    # The program may have dropped it.
    gc.collect()
    if names := unsaved():
        raise UsageError(
            f"the optimizer has a {names[0]} that was not given to join(), so it would begin again after a restart\n"
            "hint: pass it as scheduler=, to have it stepped in every step. Or pass it in extra_state=, and step it "
            "in on_apply=. Either way, make it before join(). If it is not used, delete it"
        )


def shows_in(saved: Callable[[], Any], scheduler: Any, counter: str = "last_epoch") -> bool:
    """Whether a part saves that counter of the scheduler, perhaps without holding it, as through a global variable."""
    if not hasattr(scheduler, counter):
        return False
    value = getattr(scheduler, counter)
    setattr(scheduler, counter, _MARK)
    try:
        return any(isinstance(leaf, int | float) and leaf == _MARK for _, leaf in leaves("", saved()))
    finally:
        setattr(scheduler, counter, value)
