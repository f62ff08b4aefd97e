"""Moves tensors between an accelerator and the host's shared memory, in buckets, so that it seldom waits."""

import os
import threading
from collections import defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from typing import Any, NamedTuple

import numpy as np
import torch

from ... import _native
from ..._arrays.tensors import Array, from_torch
from ..._step import Buffer, Op, Step

_BUCKET_BYTES = 32 << 20
_REGISTERED_BYTES = 32 << 20
"""Shared memory is registered in aligned ranges of this size. The mapping reaches further than that on both sides."""
# Setting this to 1 registers the shared memory with CUDA, so that a gradient is copied there directly, and not through
# the driver's own buffer. That took a quarter off a 1.3B model's step. It is off because only one kind of GPU
# has run it, and no test can. Turn it on when the copies to the host outlast the backward pass.
# See journal/torch-accelerator.md.
_REGISTER = "INSTEP_TORCH_REGISTER_MEMORY"


class _Copy(NamedTuple):
    buffer: Buffer
    source: torch.Tensor
    """Bytes that nothing else refers to."""
    event: Any
    """Those bytes are computed once it has happened."""


class Sender:
    """Submits tensors. A thread copies those of an accelerator on a stream of its own, while the loop computes.

    Any thread may call it, since autograd runs the hooks on a thread for each device.
    """

    def __init__(self) -> None:
        self._lock = threading.RLock()
        """Guards the bucket and `_sending`. The copying thread never takes it, so its holder may wait for that."""
        self._bucket: list[_Copy] = []
        self._bucket_bytes = 0
        self._thread = ThreadPoolExecutor(1, "instep-sender")
        self._sending: list[Future[None]] = []
        self._streams: dict[torch.device, Any] = {}
        self._registers = os.environ.get(_REGISTER) == "1"
        self._registered: set[int] = set()

    def send(self, step: Step, name: str, tensor: torch.Tensor, op: Op, dtype: torch.dtype | None = None) -> None:
        """The tensor may be changed as soon as this returns."""
        dtype, backend = dtype or tensor.dtype, _backend(tensor.device)
        if tensor.is_cpu or not hasattr(backend, "Stream") or type(tensor) is not torch.Tensor:
            step.submit(name, from_torch(tensor if tensor.dtype == dtype else tensor.to(dtype), name), op)
            return
        source = tensor.detach().to(dtype, copy=True, memory_format=torch.contiguous_format)
        event = backend.current_stream(tensor.device).record_event()
        with self._lock:
            buffer = step.buffer(name, tensor.shape, dtype, op)
            self._bucket.append(_Copy(buffer, source.view(-1).view(torch.uint8), event))
            self._bucket_bytes += source.nbytes
            if self._bucket_bytes >= _BUCKET_BYTES:
                self.flush()

    def flush(self) -> None:
        """Starts on a bucket that is not full."""
        with self._lock:
            bucket, self._bucket, self._bucket_bytes = self._bucket, [], 0
            if bucket:
                self._sending.append(self._thread.submit(self._submit, bucket))

    def finish(self) -> None:
        """Returns once everything is submitted."""
        with self._lock:
            self.flush()
            for each in self._sending:
                each.result()
            self._sending.clear()

    def discard(self) -> None:
        """Returns once nothing more is written for the present attempt."""
        with self._lock:
            self._bucket, self._bucket_bytes = [], 0
            if self._sending:
                wait([each for each in self._sending if not each.cancel()])
                self._sending.clear()

    def close(self) -> None:
        self._thread.shutdown(cancel_futures=True)
        while self._registered:
            torch.cuda.check_error(_cuda_runtime().cudaHostUnregister(self._registered.pop()))

    def _submit(self, bucket: list[_Copy]) -> None:
        for device in {each.source.device for each in bucket}:
            if device not in self._streams:
                self._streams[device] = _backend(device).Stream(device)
            stream = self._streams[device]
            # A new thread would otherwise begin on the first device, and take memory there.
            _backend(device).set_device(device)
            with _backend(device).stream(stream):
                for buffer, source, event in (each for each in bucket if each.source.device == device):
                    stream.wait_event(event)
                    room = torch.from_numpy(buffer.array.reshape(-1).view(np.uint8))
                    for part in self._register(room) if self._registers and source.is_cuda else [slice(None)]:
                        room[part].copy_(source[part], non_blocking=True)
            stream.synchronize()
        for each in bucket:
            each.buffer.submit()

    def _register(self, room: torch.Tensor) -> Iterator[slice]:
        """Yields its parts in each registered range, since one copy can't span two."""
        start = room.data_ptr()
        for address in range(start - start % _REGISTERED_BYTES, start + len(room), _REGISTERED_BYTES):
            if address not in self._registered:
                torch.cuda.check_error(_cuda_runtime().cudaHostRegister(address, _REGISTERED_BYTES, 0))
                self._registered.add(address)
            yield slice(max(address - start, 0), address + _REGISTERED_BYTES - start)


def _backend(device: torch.device) -> Any:
    return getattr(torch, device.type, None)


def _cuda_runtime() -> Any:
    return _backend(torch.device("cuda")).cudart()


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
    """The results' own pages can't be pinned, since the agent gives them back to the system whenever it likes."""
    first, counts = tensors[0], [each.numel() for each in tensors]

    def parts_of(flat: torch.Tensor) -> list[torch.Tensor]:
        return [part.view(tensor.shape) for part, tensor in zip(torch.split(flat, counts), tensors, strict=True)]

    # PyTorch doesn't use pinned memory again until the copies from it have ended.
    staged = torch.empty(sum(counts), dtype=first.dtype, device="cpu", pin_memory=first.is_cuda)
    is_finite = fill(parts_of(staged), results)
    for tensor, part in zip(tensors, parts_of(staged.to(first.device, non_blocking=first.is_cuda)), strict=True):
        tensor.copy_(part)
    return is_finite
