"""Optimizers that wrap another, and may decide not to step it for a reason that no other worker knows."""

import contextlib
import sys
from collections.abc import Iterator
from typing import Any, TypeVar

import torch

from ..._arrays.view import local_part
from ..._errors import UsageError, changed_state
from .optimizers import inner_optimizers, parameters_of

T = TypeVar("T")

_OF_ACCELERATE = {"optimizer": "AcceleratedOptimizer", "scheduler": "AcceleratedScheduler"}
"""These step only if the loop's count of micro-batches says so, which a resize changes and a replay never has."""


def unwrapped(part: T) -> T:
    """The optimizer or the scheduler inside what `accelerator.prepare` has returned. Anything else stays as it is."""
    for attribute, name in _OF_ACCELERATE.items():
        if isinstance(part, getattr(sys.modules.get(f"accelerate.{attribute}"), name, ())):
            inner: T = getattr(part, attribute)
            return unwrapped(inner)
    return part


@contextlib.contextmanager
def without_accelerates_count() -> Iterator[None]:
    """Meanwhile Accelerate's wrappers pass every `step` on. `on_apply` may have one under any name."""
    with contextlib.ExitStack() as undo:
        for module, name in _OF_ACCELERATE.items():
            if kind := getattr(sys.modules.get(f"accelerate.{module}"), name, None):
                undo.callback(setattr, kind, "step", kind.step)
                kind.step = _step_inside
        yield


def _step_inside(wrapper: Any, *args: Any, **options: Any) -> Any:
    return unwrapped(wrapper).step(*args, **options)


def accelerate_sees_skips(optimizer: torch.optim.Optimizer, scaler: Any) -> bool:
    """Whether it would notice that the scaler skips a step. A fused optimizer hides that."""
    is_fused = getattr(unwrapped(optimizer), "_step_supports_amp_scaling", False)
    return bool(scaler and scaler.is_enabled()) and not is_fused


def holds_in_skipped_steps(scheduler: Any, scaler: Any) -> bool:
    """Whether it is one from `accelerator.prepare` that stands still in such a step."""
    is_tied = unwrapped(scheduler) is not scheduler and scheduler.step_with_optimizer
    return is_tied and any(accelerate_sees_skips(each, scaler) for each in scheduler.optimizers)


def check_is_unwrapped(name: str, part: object) -> None:
    """`on_apply` would call the wrapper itself."""
    if unwrapped(part) is not part:
        raise UsageError(
            f"extra_state[{name!r}] is from accelerator.prepare(), so it would skip steps after a resize\n"
            "hint: leave it out of prepare(), or pass it as scheduler="
        )


class Wrapper:
    """Notes whether any optimizer inside a wrapper has stepped."""

    def __init__(self, given: torch.optim.Optimizer) -> None:
        self._given = given
        self._optimizer = optimizer = unwrapped(given)
        if given is not optimizer:
            vars(given)["zero_grad"] = self._zero_grad
        self._innermost = [each for each in inner_optimizers(optimizer) if not inner_optimizers(each)]
        can_be_watched = all(hasattr(each, "_optimizer_step_post_hooks") for each in self._innermost)
        self._hooks = [each.register_step_post_hook(self) for each in self._innermost if can_be_watched]
        self._has_stepped = False

    def __call__(self, *_: Any) -> None:
        self._has_stepped = True

    def step(self) -> bool:
        """Steps the optimizer. Returns `False` if it has left out all those that it wraps."""
        self._has_stepped = not self._hooks
        self._optimizer.step()
        if self._given is not self._optimizer:
            # A scheduler that was made on Accelerate's wrapper warns unless that has this mark.
            vars(self._given)["_opt_called"] = True
        return self._has_stepped

    def _zero_grad(self, set_to_none: bool | None = None) -> None:
        """Stands in for Accelerate's, which clears the gradients after every few micro-batches, by its own count."""
        if any(each.grad is not None for each in parameters_of(self._optimizer)):
            raise UsageError(
                "zero_grad() of an optimizer from accelerator.prepare() was called after backward(), so it would drop "
                "the gradients of some micro-batches\nhint: take it out of the loop, since every step begins and ends "
                "without gradients. To drop them on purpose, call model.zero_grad(), with local_edits=True"
            )

    def has_gradients(self) -> bool:
        return any(each.grad is not None and local_part(each.grad).any() for each in parameters_of(self._optimizer))

    def skipping_error(self, step: int) -> UsageError:
        return changed_state(
            f"{type(self._optimizer).__name__} did not step its {type(self._innermost[0]).__name__} in step {step}, "
            "and nothing in its state says why, so the step would be lost or could not be replayed\n"
            "hint: give join() the optimizer inside it, and accumulate gradients within one step. If it skips a step "
            "because of its gradients, count such steps in an attribute"
        )

    def close(self) -> None:
        if self._given is not self._optimizer:
            vars(self._given).pop("zero_grad", None)
        for hook in self._hooks:
            hook.remove()
