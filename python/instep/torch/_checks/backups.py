"""Copies of arrays, from which an optimizer's step is undone."""

import os
import tempfile
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np
import torch

from ..._arrays.view import local_part
from ..._errors import HostError
from ..._process.memory import spare_bytes

Undo = Callable[[], None]


def size_of(value: object) -> int:
    if isinstance(value, torch.Tensor):
        return value.numel() * value.itemsize
    return value.nbytes if isinstance(value, np.ndarray) else 0


def back_up(values: Iterable[object], copy_of: Callable[[torch.Tensor], torch.Tensor] = torch.clone) -> Undo:
    """Copies the arrays, by default on their own devices. Returns what gives each its memory and its values back."""
    distinct = {id(each): each for each in map(local_part, values)}.values()
    tensors = [(each, each.data, copy_of(each.data)) for each in distinct if isinstance(each, torch.Tensor)]
    arrays = [(each, each.copy()) for each in distinct if isinstance(each, np.ndarray) and each.flags.writeable]

    def restore() -> None:
        for tensor, memory, copy in tensors:
            # One that is expanded can't be written to.
            tensor.data = memory if 0 in memory.stride() else memory.copy_(copy)
        for array, elements in arrays:
            array[...] = elements

    return restore


def back_up_off_the_device(values: list[Any]) -> Undo:
    """For a large state, whose copy takes no memory that the job needs."""
    return back_up(values, _on_the_host if sum(map(size_of, values)) <= spare_bytes() else _in_a_file)


def _on_the_host(tensor: torch.Tensor) -> torch.Tensor:
    return tensor.to("cpu", copy=True)


def _in_a_file(tensor: torch.Tensor) -> torch.Tensor:
    if tensor.layout != torch.strided or not tensor.numel():
        return _on_the_host(tensor)
    try:
        with tempfile.NamedTemporaryFile(prefix="instep-") as file:
            # A write to a mapped file kills the process if the disk is full.
            os.posix_fallocate(file.fileno(), 0, size_of(tensor))
            room = torch.from_file(file.name, shared=True, size=tensor.numel(), dtype=tensor.dtype, device="cpu")
    except OSError as error:
        raise HostError(
            f"the optimizer can read a clock, so this step is checked on a copy of the state. That fits neither in "
            f"memory nor in {tempfile.gettempdir()}: {error}\nhint: set TMPDIR to a folder with room for it"
        ) from None
    return room.view(tensor.shape).copy_(tensor)
