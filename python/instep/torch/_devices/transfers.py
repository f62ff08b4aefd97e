"""Moves tensors between an accelerator and the host's shared memory, in buckets, so that it seldom waits."""

import threading
from collections import defaultdict, deque
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np
import torch

from ... import _native
from ..._arrays.tensors import Array, from_torch
from ..._step import Buffer, Op, Step
from .backends import backend_of, has_streams, stream_for
from .pinning import PinnedMemory

_BUCKET_BYTES = 32 << 20
_MOST_CLONED_BYTES = 512 << 20
"""Beyond this, the device's computation waits for the copies to the host. The loop's thread doesn't."""

Part = tuple[torch.Size, range]
"""In a group: the whole shape, and the elements that this process sends."""


class _Copy(NamedTuple):
    address: int
    clone: torch.Tensor


@dataclass
class _Bucket:
    step: Step
    device: torch.device
    stream: Any
    """The one that makes the clones, and that gets their memory back."""
    copies: list[_Copy] = field(default_factory=list)
    size: int = 0
    buffers: list[Buffer] = field(default_factory=list)
    """Those that are full after these copies."""
    copied: Any = None
    """The event that follows the copies, once they are queued."""


class Sender:
    """Submits tensors. Those of an accelerator are cloned, and copied on a stream of their own while the loop computes.

    Any thread may call it, since autograd runs the hooks on a thread for each device.
    """

    def __init__(self) -> None:
        self._lock = threading.RLock()
        """Guards all fields. The publishing thread never takes it, so its holder may wait for that."""
        self._arena = PinnedMemory()
        self._bucket: _Bucket | None = None
        self._queued: deque[_Bucket] = deque()
        """The buckets that still have their clones, the oldest first."""
        self._queued_bytes = 0
        self._thread = ThreadPoolExecutor(1, "instep-sender")
        self._publishing: list[Future[None]] = []
        self._devices: set[torch.device] = set()
        """Those that have been given copies since all had ended."""

    def send(
        self,
        step: Step,
        name: str,
        tensor: torch.Tensor,
        op: Op,
        dtype: torch.dtype | None = None,
        part: Part | None = None,
    ) -> None:
        """The tensor may be changed as soon as this returns."""
        dtype, device = dtype or tensor.dtype, tensor.device
        shape, elements = part or (tensor.shape, None)
        if has_streams(device) and type(tensor) is torch.Tensor:
            with self._lock:
                self._fill(step, step.buffer(name, shape, dtype, op, part=elements), tensor.detach(), dtype)
            return
        array = from_torch(tensor if tensor.dtype == dtype else tensor.to(dtype), name)
        if part is None:
            step.submit(name, array, op)
        else:
            buffer = step.buffer(name, shape, dtype, op, part=elements)
            np.copyto(buffer.array, array.reshape(-1))
            buffer.submit()

    def _fill(self, step: Step, buffer: Buffer, tensor: torch.Tensor, dtype: torch.dtype) -> None:
        """Writes the tensor's elements into the buffer, and submits that once they are there."""
        address, device = buffer.array.ctypes.data, tensor.device
        stream = backend_of(device).current_stream(device)
        if self._bucket is not None and self._bucket.stream != stream:
            self.flush()
        parts = _cut(tensor, 2 * _BUCKET_BYTES // dtype.itemsize)
        for part in parts:
            bucket = self._bucket = self._bucket or _Bucket(step, device, stream)
            size = part.numel() * dtype.itemsize
            while self._queued and self._queued_bytes + bucket.size + size > _MOST_CLONED_BYTES:
                self._free_oldest()
            bucket.copies.append(_Copy(address, part.to(dtype, copy=True, memory_format=torch.contiguous_format)))
            address, bucket.size = address + size, bucket.size + size
            if part is parts[-1]:
                bucket.buffers.append(buffer)
            if bucket.size >= _BUCKET_BYTES:
                self.flush()

    def _free_oldest(self) -> None:
        bucket = self._queued.popleft()
        bucket.stream.wait_event(bucket.copied)
        self._queued_bytes -= bucket.size

    def flush(self) -> None:
        """Starts on a bucket that is not full."""
        with self._lock:
            bucket, self._bucket = self._bucket, None
            if bucket is None:
                return
            backend, stream = backend_of(bucket.device), stream_for("gradients", bucket.device)
            # CUDA would otherwise spin on a core while it waits.
            bucket.copied = backend.Event(blocking=True) if bucket.device.type == "cuda" else backend.Event()
            self._devices.add(bucket.device)
            self._queued.append(bucket)
            self._queued_bytes += bucket.size
            stream.wait_stream(bucket.stream)
            try:
                with backend.stream(stream):
                    for address, clone in bucket.copies:
                        self._arena.write(address, clone)
            finally:
                bucket.copied.record(stream)
            task = self._thread.submit(self._publish, bucket.step, bucket.buffers, bucket.device, bucket.copied)
            self._publishing.append(task)

    def finish(self) -> None:
        """Returns once everything is submitted."""
        with self._lock:
            self.flush()
            for task in self._publishing:
                task.result()
            self._forget()

    def discard(self) -> None:
        """Returns once nothing more is written for the present attempt."""
        with self._lock:
            self._bucket = None
            if self._devices:
                wait([task for task in self._publishing if not task.cancel()])
                for device in self._devices:
                    stream_for("gradients", device).synchronize()
                self._forget()

    def close(self) -> None:
        self.discard()
        self._thread.shutdown()
        self._arena.close()

    def _publish(self, step: Step, buffers: list[Buffer], device: torch.device, copied: Any) -> None:
        """Runs on the publishing thread."""
        # A new thread would otherwise begin on the first device, and take memory there.
        backend_of(device).set_device(device)
        queued = len(self._publishing)
        copied.synchronize()
        for buffer in buffers:
            buffer.submit()
        # Hooks that still submit see the finished rounds themselves, and would queue for the interpreter meanwhile.
        if len(self._publishing) == queued:
            step._job.poll_previews(step._ticket)

    def _forget(self) -> None:
        """All copies have ended."""
        self._publishing.clear()
        self._devices.clear()
        self._queued.clear()
        self._queued_bytes = 0


def _cut(tensor: torch.Tensor, most: int) -> Sequence[torch.Tensor]:
    """Parts with at most this many elements, in C order."""
    if tensor.numel() <= most:
        return [tensor]
    rows = most // (tensor.numel() // len(tensor))
    return torch.split(tensor, rows) if rows else [part for row in tensor for part in _cut(row, most)]


def fill(tensors: Sequence[torch.Tensor], results: Sequence[Array]) -> bool:
    """Copies results into tensors of any type, strides and device. Returns whether all of those are finite."""
    is_finite, left = _native.fill_tensors(tensors, results)
    buckets: dict[object, list[list[int]]] = defaultdict(lambda: [[]])
    sizes: dict[object, int] = defaultdict(int)
    for index in left:
        tensor = tensors[index]
        if tensor.is_cpu:
            np.copyto(from_torch(tensor, "result"), results[index], casting="unsafe")
            is_finite &= bool(tensor.isfinite().all())
            continue
        if sizes[key := (tensor.device, tensor.dtype)] >= _BUCKET_BYTES:
            buckets[key].append([])
            sizes[key] = 0
        buckets[key][-1].append(index)
        sizes[key] += tensor.nbytes
    for bucket in (bucket for each in buckets.values() for bucket in each):
        is_finite &= _upload([tensors[index] for index in bucket], [results[index] for index in bucket])
    return is_finite


def _upload(tensors: list[torch.Tensor], results: list[Array]) -> bool:
    """Small tensors, as most buffers are, cross in one copy."""
    first, counts = tensors[0], [each.numel() for each in tensors]

    def parts_of(flat: torch.Tensor) -> list[torch.Tensor]:
        return [part.view(tensor.shape) for part, tensor in zip(torch.split(flat, counts), tensors, strict=True)]

    # PyTorch doesn't use pinned memory again until the copies from it have ended.
    staged = torch.empty(sum(counts), dtype=first.dtype, device="cpu", pin_memory=first.is_cuda)
    is_finite = fill(parts_of(staged), results)
    for tensor, part in zip(tensors, parts_of(staged.to(first.device, non_blocking=first.is_cuda)), strict=True):
        tensor.copy_(part)
    return is_finite
