"""Checks that the model's non-persistent buffers are the job's. They are not saved, so every worker makes its own."""

import math

import torch

from ..._arrays.view import local_part
from ..._checks.local import Local
from ..._errors import StateMismatch
from .._program.modules import ModuleTree

_PIECE_ELEMENTS = 1 << 22
_ROUNDINGS = 64
"""Another machine may compute a table of sines with this many times the rounding error of float32."""


class Constants:
    def __init__(self, tree: ModuleTree, local: Local) -> None:
        saved = [*map(local_part, tree.parameters.values()), *tree.saved_buffers.values()]
        memory = {each.untyped_storage().data_ptr() for each in saved if _is_plain(each)}
        # The length of a cache may differ among workers, so only those of equal shapes are compared.
        buffers = {
            f"{path}.{name} {list(buffer.shape)}".lstrip("."): buffer
            for path, module in tree.modules.items()
            for name, buffer in module._buffers.items()
            if name in module._non_persistent_buffers_set and buffer is not None and _is_plain(buffer)
            if name not in local.names and local.ids.isdisjoint([id(module), id(buffer)])
            if buffer.untyped_storage().data_ptr() not in memory
        }
        self._tolerances = {name: _tolerance(buffer.dtype) for name, buffer in buffers.items()}
        self._own: dict[str, list[float]] = {}
        for device in {buffer.device for buffer in buffers.values()}:
            summaries = {name: _summary(buffer) for name, buffer in buffers.items() if buffer.device == device}
            self._own |= zip(summaries, torch.stack(list(summaries.values())).tolist(), strict=True)
        self._jobs = self._own

    def state_dict(self) -> dict[str, list[float]]:
        return dict(self._jobs)

    def load_state_dict(self, state: dict[str, list[float]]) -> None:
        for name in sorted(state.keys() & self._own.keys()):
            if math.dist(self._own[name], state[name]) > self._tolerances[name] * state[name][0]:
                raise StateMismatch(
                    f"the non-persistent buffer {name} has other values here than in the job's first worker\n"
                    "hint: make it persistent, or seed it. If it is a cache or scratch memory, pass its name to join() "
                    "in local=[...]"
                )
        self._jobs = dict(state)


def _summary(buffer: torch.Tensor) -> torch.Tensor:
    """Its norm, and its products with two fixed waves, which depend on the order of the elements too."""
    values = (torch.view_as_real(buffer.resolve_conj()) if buffer.is_complex() else buffer).detach().reshape(-1)
    sums = torch.zeros(3, dtype=torch.float64, device=values.device)
    for start in range(0, len(values), _PIECE_ELEMENTS):
        # A mask may hold infinity, or the least float.
        piece = values[start : start + _PIECE_ELEMENTS].double().nan_to_num(0).clamp(-1e30, 1e30)
        phases = torch.arange(start, start + len(piece), dtype=torch.float64, device=values.device)
        sums += torch.stack([piece @ piece, piece @ phases.cos(), piece @ phases.sin()])
    return torch.cat([sums[:1].sqrt(), sums[1:]])


def _tolerance(dtype: torch.dtype) -> float:
    """As a share of the norm."""
    if not (dtype.is_floating_point or dtype.is_complex):
        return 1e-12
    return max(_ROUNDINGS * torch.finfo(torch.float32).eps, torch.finfo(dtype).eps)


def _is_plain(tensor: torch.Tensor) -> bool:
    is_dense = tensor.layout == torch.strided and not (tensor.is_meta or tensor.is_quantized or tensor.is_nested)
    return type(tensor) in (torch.Tensor, torch.nn.Parameter) and is_dense and tensor.numel() > 0
