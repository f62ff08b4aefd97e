"""PyTorch's module for an accelerator, the streams that instep copies on, and the memory that the loop leaves it."""

import functools
from collections import Counter
from typing import Any

import torch

_HEADROOM = 0.1
"""The share of a device's memory that is left for a step that needs more than any before it."""
_STEPS_TO_THE_PEAK = 2
"""An optimizer makes its state at the end of the first."""

_steps: Counter[torch.device] = Counter()
_peaks: dict[torch.device, int] = {}
"""PyTorch's own figure is not enough, since a program may reset that."""


def backend_of(device: torch.device) -> Any:
    """Such as `torch.cuda`."""
    return getattr(torch, device.type, None)


@functools.cache
def has_streams(device: torch.device) -> bool:
    return device.type != "cpu" and hasattr(backend_of(device), "Stream")


@functools.cache
def stream_for(purpose: str, device: torch.device) -> Any:
    """Each purpose has one stream for good, since PyTorch caches memory by stream."""
    return backend_of(device).Stream(device, priority=-1)


def note_step(device: torch.device) -> None:
    """The loop has computed a step on this device."""
    _steps[device] += 1
    if hasattr(backend := backend_of(device), "mem_get_info"):
        _peaks[device] = max(_peaks.get(device, 0), backend.max_memory_allocated(device))


def spare_bytes(device: torch.device) -> int:
    """What instep may take for speed alone: the memory that the loop leaves unused even at its peak."""
    if device not in _peaks or _steps[device] < _STEPS_TO_THE_PEAK:
        return 0
    backend = backend_of(device)
    free, total = backend.mem_get_info(device)
    return int(free + backend.memory_reserved(device) - _peaks[device] - _HEADROOM * total)
