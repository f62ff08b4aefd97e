"""`instep.torch.AdamW`."""

import math
from collections.abc import Callable
from itertools import chain, compress
from typing import Any

import torch

from ..._arrays.view import is_distributed, local_part
from ..._errors import UsageError
from . import kernels
from .plain import Constants

_MOMENTS = "exp_avg", "exp_avg_sq"
_IMPLEMENTATION = {"foreach": None, "capturable": False, "fused": None}
"""These choose among PyTorch's kernels. They are always the same here, so that no device shows in the state."""


class AdamW(torch.optim.AdamW):
    """`torch.optim.AdamW` in one fused kernel, with the same bits on every processor and GPU, and under any sharding.

    It has the stock optimizer's arguments and `state_dict`, and differs from it only by rounding. `foreach`, `fused`
    and `capturable` have no effect. With it, `join`'s `clip_grad_norm` has the same bits everywhere too.
    """

    def __init__(
        self,
        params: Any,
        lr: float | torch.Tensor = 1e-3,
        betas: tuple[Any, Any] = (0.9, 0.999),
        eps: float = 1e-8,
        weight_decay: float = 1e-2,
        amsgrad: bool = False,
        *,
        maximize: bool = False,
        foreach: bool | None = None,
        capturable: bool = False,
        differentiable: bool = False,
        fused: bool | None = None,
    ) -> None:
        super().__init__(
            params, lr, betas, eps, weight_decay, amsgrad, maximize=maximize, differentiable=differentiable
        )

    def add_param_group(self, param_group: dict[str, Any]) -> None:
        if param_group.get("differentiable", self.defaults["differentiable"]):
            raise UsageError("instep.torch.AdamW is not differentiable\nhint: use torch.optim.AdamW")
        super().add_param_group(param_group)
        self.param_groups[-1].update(_IMPLEMENTATION)

    def __setstate__(self, state: dict[str, Any]) -> None:
        super().__setstate__(state)
        for group in self.param_groups:
            group.update(_IMPLEMENTATION)
        for entry in filter(None, self.state.values()):
            entry["step"] = entry["step"].to("cpu", torch.float32)

    def step(self, closure: Callable[[], Any] | None = None) -> Any:
        with torch.enable_grad():
            loss = None if closure is None else closure()
        _step(self)
        return loss


@torch.compiler.disable  # type: ignore[untyped-decorator]
@torch.no_grad()
def _step(optimizer: AdamW) -> None:
    if torch.cuda.is_initialized() and torch.cuda.is_current_stream_capturing():  # type: ignore[no-untyped-call]
        raise UsageError("a CUDA graph can't capture instep.torch.AdamW, whose step count is in host memory")
    for group in optimizer.param_groups:
        parameters = [each for each in group["params"] if each.grad is not None]
        if not parameters:
            continue
        names = (*_MOMENTS, "max_exp_avg_sq") if group["amsgrad"] else _MOMENTS
        entries = [optimizer.state[each] for each in parameters]
        for entry, parameter in zip(entries, parameters, strict=True):
            if not entry or entry["exp_avg"].device != parameter.device:
                _prepare(entry, parameter, names)
        moments = [[entry[name] for entry in entries] for name in names]
        columns: list[Any] = [parameters, [each.grad for each in parameters], *moments]
        if any(map(is_distributed, parameters)):
            columns = _local_parts(columns)
        counts = [entry["step"] for entry in entries]
        numbers = torch.stack(counts).tolist()
        for number in (distinct := set(numbers)):
            chosen = [each == number for each in numbers]
            due = [list(compress(column, chosen)) for column in columns] if len(distinct) > 1 else columns
            kernels.step(due, _constants(group, int(number) + 1))
        torch._foreach_add_(counts, torch.ones((), dtype=torch.float32, device="cpu"), alpha=1.0)
        torch.autograd.graph.increment_version([*parameters, *chain(*moments)])


def _prepare(entry: dict[str, Any], parameter: torch.Tensor, names: tuple[str, ...]) -> None:
    """A job's state doesn't say which of a model's devices the moments are on."""
    entry.setdefault("step", torch.zeros((), dtype=torch.float32, device="cpu"))
    for name in names:
        entry[name] = entry[name].to(parameter.device) if name in entry else torch.zeros_like(parameter)


def _local_parts(columns: list[Any]) -> list[Any]:
    """A gradient may still be a partial sum, or be cut otherwise than its parameter."""
    parameters, gradients, *moments = columns
    gradients = [
        gradient.redistribute(placements=parameter.placements)
        if is_distributed(gradient) and gradient.placements != parameter.placements
        else gradient
        for parameter, gradient in zip(parameters, gradients, strict=True)
    ]
    return [list(map(local_part, column)) for column in (parameters, gradients, *moments)]


def _constants(group: dict[str, Any], count: int) -> Constants:
    """Python's arithmetic and its root are exact in float64 on every machine. Its `**` is the C library's."""
    rate, (beta1, beta2) = float(group["lr"]), map(float, group["betas"])
    return Constants(
        beta1=beta1,
        share1=beta1 - 1 if group["maximize"] else 1 - beta1,
        beta2=beta2,
        share2=1 - beta2,
        eps=float(group["eps"]),
        kept=1 - rate * float(group["weight_decay"]),
        rate=rate / (1 - _power(beta1, count)),
        correction=1 / math.sqrt(1 - _power(beta2, count)),
    )


def _power(base: float, exponent: int) -> float:
    result = 1.0
    for bit in f"{exponent:b}":
        result = result * result * (base if bit == "1" else 1.0)
    return result
