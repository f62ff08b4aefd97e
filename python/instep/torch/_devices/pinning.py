"""Registers shared memory with CUDA, so that a copy reads or writes it directly and doesn't block.

crates/worker/src/pinning.rs says which memory that may be. Any other goes through the driver's own buffer.
"""

import bisect
import contextlib
import ctypes
import warnings
import weakref
from collections.abc import Iterator
from typing import Any, NamedTuple

import torch

from ..._native import PinnableBlock
from .backends import backend_of

_READ_ONLY = 8
"""A flag of `cudaHostRegister`."""


class _Block(NamedTuple):
    start: int
    end: int
    content: torch.Tensor


class PinnedMemory:
    """The registered blocks of one job's arena or heap. Only one thread at a time may copy with it."""

    def __init__(self) -> None:
        self._starts: list[int] = []
        self._blocks: list[_Block] = []
        self._registered: list[tuple[Any, PinnableBlock]] = []
        # A block must stay mapped until it is unregistered. The driver would take later memory at its address for it.
        self._unregister = weakref.finalize(self, _unregister, self._registered)
        self._unregister.atexit = False
        self._may_register = True

    def read(self, address: int, target: torch.Tensor) -> None:
        """Fills a contiguous tensor on the current stream. The bytes must stay until that stream has done so."""
        for host, device in self._parts(address, target):
            device.copy_(host, non_blocking=True)

    def write(self, address: int, source: torch.Tensor) -> None:
        """The same in the other direction."""
        for host, device in self._parts(address, source):
            host.copy_(device, non_blocking=True)

    def close(self) -> None:
        """No copy may be under way. Later ones go through the driver's buffer."""
        self._may_register = False
        self._starts.clear()
        self._blocks.clear()
        self._unregister()

    def _parts(self, address: int, tensor: torch.Tensor) -> Iterator[tuple[torch.Tensor, torch.Tensor]]:
        """One copy can't span two blocks."""
        rest, size = tensor.view(-1).view(torch.uint8), tensor.nbytes
        while size and (block := self._block_at(address, tensor.device)):
            count, offset = min(size, block.end - address), address - block.start
            yield block.content[offset : offset + count], rest if count == size else rest[:count]
            address, size = address + count, size - count
            rest = rest[count:] if size else rest
        if size:
            yield _bytes_at(address, size), rest

    def _block_at(self, address: int, device: torch.device) -> _Block | None:
        index = bisect.bisect(self._starts, address)
        if index and address < self._blocks[index - 1].end:
            return self._blocks[index - 1]
        if not (self._may_register and hasattr(backend_of(device), "cudart")):
            return None
        if (mapped := PinnableBlock.around(address)) is None or not self._register(mapped, device):
            return None
        start, end = mapped.original
        self._starts.insert(index, start)
        self._blocks.insert(index, _Block(start, end, _bytes_at(mapped.address, end - start)))
        return self._blocks[index]

    def _register(self, mapped: PinnableBlock, device: torch.device) -> bool:
        runtime, (start, end) = backend_of(device).cudart(), mapped.original
        error = runtime.cudaHostRegister(mapped.address, end - start, 0 if mapped.is_writable else _READ_ONLY)
        if not int(error):
            self._registered.append((runtime, mapped))
            return True
        self._may_register = False
        # CUDA reports the error once more, after this thread's next kernel.
        with contextlib.suppress(RuntimeError):
            torch.ones(1, device=device)
        warnings.warn(
            f"instep can't register shared memory with {device} ({runtime.cudaGetErrorString(error)}), "
            "so gradients are copied more slowly",
            stacklevel=1,
        )
        return False


def _bytes_at(address: int, size: int) -> torch.Tensor:
    return torch.frombuffer((ctypes.c_char * size).from_address(address), dtype=torch.uint8)


def _unregister(registered: list[tuple[Any, PinnableBlock]]) -> None:
    while registered:
        runtime, mapped = registered.pop()
        runtime.cudaHostUnregister(mapped.address)
