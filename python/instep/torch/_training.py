"""The replicated state of a PyTorch run, and the one function that changes it."""

from collections.abc import Callable, Mapping
from typing import Any

import torch
from torch.amp.grad_scaler import GradScaler
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau

from .._errors import StateMismatch, UsageError
from .._replica import Stateful, Update
from ._arithmetic import Arithmetic
from ._buffers import Buffers
from ._freezing import Freezing
from ._wire import GRADIENT, USED, tensor_like


class Training:
    def __init__(
        self,
        model: torch.nn.Module,
        optimizer: torch.optim.Optimizer,
        *,
        scheduler: LRScheduler | None,
        scaler: GradScaler | None,
        clip_grad_norm: float | None,
        extra_state: Mapping[str, Stateful],
        on_apply: Callable[[Update], object] | None,
    ) -> None:
        if isinstance(scheduler, ReduceLROnPlateau):
            raise UsageError("ReduceLROnPlateau needs a metric: put it in extra_state=, and step it in on_apply=")
        if clip_grad_norm is not None and not clip_grad_norm > 0:
            raise UsageError(f"clip_grad_norm must be positive, not {clip_grad_norm!r}")
        self.parameters = _optimized(model, optimizer)
        self.buffers = Buffers(model)
        self.grad_norm: float | None = None
        self.skipped = False
        self._model = model
        self._optimizer = optimizer
        self._scheduler = scheduler
        self._scaler = scaler
        self._clip_grad_norm = clip_grad_norm
        self._on_apply = on_apply
        device = next(iter(self.parameters.values())).device
        self._arithmetic = Arithmetic(device)
        self._freezing = Freezing(self.parameters)
        if scaler is not None:
            # A scaler sets itself up on first use, and a joiner replays steps before it has computed any.
            scaler.scale(torch.zeros((), device=device))
        parts = {"scheduler": scheduler, "scaler": scaler}
        self._parts: dict[str, Stateful] = {"arithmetic": self._arithmetic, "freezing": self._freezing}
        self._parts |= {name: part for name, part in parts.items() if part is not None}
        self._parts |= {f"extra/{name}": part for name, part in extra_state.items()}
        self._as_left = self._marks()

    def state_dict(self) -> dict[str, Any]:
        state = {"model": self.buffers.model_state(), "optimizer": self._optimizer.state_dict()}
        return state | {name: part.state_dict() for name, part in self._parts.items()}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        if odd := state.keys() ^ {"model", "optimizer", *self._parts}:
            raise StateMismatch(f"only one of this worker and the job has: {', '.join(sorted(odd))}")
        for name, part in self._parts.items():
            part.load_state_dict(state[name])
        self._model.load_state_dict(state["model"])
        self.buffers.adopt()
        self._load_optimizer(state["optimizer"])
        self._as_left = self._marks()

    def _load_optimizer(self, saved: dict[str, Any]) -> None:
        self._optimizer.load_state_dict(saved)
        # PyTorch casts what it loads to the parameter's type, and keeps the strides that it is given. Either would
        # round the next step differently from a worker that never loaded anything.
        for index, parameter in enumerate(self.parameters.values()):
            for key, value in saved["state"].get(index, {}).items():
                if isinstance(value, torch.Tensor):
                    loaded = self._optimizer.state[parameter]
                    model = parameter if value.shape == parameter.shape else value
                    loaded[key] = torch.empty_like(model, dtype=value.dtype, device=loaded[key].device).copy_(value)

    def apply(self, update: Update) -> None:
        with self._arithmetic.as_the_job():
            # Averaged zeros are not the same as no gradient: AdamW would decay the weight and count the step.
            for (name, parameter), used in zip(self.parameters.items(), update[USED], strict=True):
                parameter.grad = tensor_like(parameter, update[GRADIENT + name]) if used else None
            self._optimize()
            if not self.skipped:
                self.buffers.apply(update)
            if self._scheduler is not None:
                self._scheduler.step()
            if self._on_apply is not None:
                # The model's own buffers are scratch, so the callback is given the state's, and its changes are kept.
                self.buffers.reset()
                with self._freezing.watching():
                    self._on_apply(update)
                self.buffers.adopt()
            self._optimizer.zero_grad(set_to_none=True)
        self._as_left = self._marks()

    def _optimize(self) -> None:
        gradients = {parameter: parameter.grad for parameter in self.parameters.values() if parameter.grad is not None}
        scaler = self._scaler if gradients else None
        if scaler is not None:
            scaler.unscale_(self._optimizer)
        self.skipped = not all(gradient.isfinite().all() for gradient in gradients.values())
        if self._clip_grad_norm is not None:
            self.grad_norm = float(torch.nn.utils.clip_grad_norm_(list(gradients), self._clip_grad_norm))
        if not self.skipped:
            self._optimizer.step()
        if scaler is not None:
            scaler.update()

    def check_untouched(self) -> None:
        """Catches what a port from another runtime tends to leave in the loop, before the replicas drift apart."""
        for name, mark in self._marks().items():
            if mark != self._as_left.get(name):
                raise UsageError(
                    f"{name} was changed outside commit(), where a worker that catches up would miss it. "
                    "Take optimizer.step() and scheduler.step() out of the loop, and move other changes to on_apply="
                )

    def _marks(self) -> dict[str, float]:
        marks: dict[str, float] = {name: parameter._version for name, parameter in self.parameters.items()}
        for index, group in enumerate(self._optimizer.param_groups):
            marks[f"the learning rate of group {index}"] = float(group.get("lr") or 0)
        return marks


def _optimized(model: torch.nn.Module, optimizer: torch.optim.Optimizer) -> dict[str, torch.nn.Parameter]:
    """The optimizer's parameters in its own order, under the model's names. Tied weights appear once."""
    names = {parameter: name for name, parameter in model.named_parameters()}
    parameters = [parameter for group in optimizer.param_groups for parameter in group["params"]]
    if not parameters or not all(parameter in names for parameter in parameters):
        raise UsageError("the optimizer's parameters must be the model's; put several models in a torch.nn.ModuleDict")
    return {names[parameter]: parameter for parameter in parameters}
