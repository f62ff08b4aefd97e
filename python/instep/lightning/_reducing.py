"""The arithmetic of the strategy's `reduce`, and whose values count in it."""

from collections.abc import Callable
from typing import Any

import torch

from .._trainers.loader import unsupported
from .._trainers.meeting import Meeting

_NUMBERS_IN_MESSAGE = 1 << 14
_ROUNDING = 1e-2
"""By this share, two devices' results of the same evaluation may differ."""
REDUCTIONS: dict[str, Any] = {
    "sum": torch.sum,
    "mean": torch.mean,
    "avg": torch.mean,
    "max": torch.amax,
    "min": torch.amin,
}


def rows_in_job(gather: Callable[[object], list[Any]], worker: str, tensor: torch.Tensor) -> torch.Tensor:
    """One row for each member. A large tensor goes in pieces, and a member that misses one counts in none."""
    pieces = [dict(gather([worker, it.tolist()])) for it in torch.split(tensor.flatten(), _NUMBERS_IN_MESSAGE)]
    present = [member for member in pieces[0] if all(member in piece for piece in pieces)]
    rows = [[number for piece in pieces for number in piece[member]] for member in present]
    return torch.tensor(rows or [tensor.flatten().tolist()], dtype=torch.float64)


def rows_after_fit(meeting: Meeting, tensor: torch.Tensor, *, is_of_all_data: bool) -> torch.Tensor:
    """One row for each worker, except that those whose value covers all of the data count as one."""
    parts = meeting.gather("reduce", (is_of_all_data, tensor.detach().flatten().to("cpu", torch.float64, copy=True)))
    copies = [row for is_copy, row in parts if is_copy]
    if not all(torch.allclose(row, copies[0], rtol=_ROUNDING, equal_nan=True) for row in copies):
        raise unsupported(
            "a sum by strategy.reduce of values that differ, after trainer.test, validate or predict",
            "each worker has evaluated all of the data, so that must count once. Add up what training has counted "
            "before the evaluation, and call seed_everything before an evaluation that draws random numbers",
        )
    return torch.stack(copies[:1] + [row for is_copy, row in parts if not is_copy])


def write_back(tensor: torch.Tensor, result: torch.Tensor, model: torch.nn.Module) -> None:
    """DDP reduces in place. The job averages the gradients itself, by the workers' weights, so those stay."""
    trained = (it for each in model.parameters() for it in (each, each.grad) if it is not None)
    memory = tensor.untyped_storage().data_ptr()
    is_trained = any(it.layout == torch.strided and it.untyped_storage().data_ptr() == memory for it in trained)
    is_expanded = any(size > 1 and not stride for size, stride in zip(tensor.shape, tensor.stride(), strict=True))
    if not (is_trained or is_expanded or torch.equal(tensor, result)):
        with torch.inference_mode(tensor.is_inference()):
            tensor.detach().copy_(result)
