"""A worker's slices of a snapshot, which native threads read from the accelerator while the loop goes on."""

import bisect
import contextlib
import itertools
import threading
from collections import Counter
from collections.abc import Iterable, Iterator

import numpy as np
import torch

from ..._arrays.tensors import Array
from .backends import backend_of, has_streams, spare_bytes, stream_for
from .pieces import Piece, bytes_of


class SnapshotCopy:
    """If the devices have memory to spare, it is frozen: the pieces are cloned there, and `apply` need not wait."""

    def __init__(self, pieces: list[Piece], may_freeze: bool) -> None:
        sizes: Counter[torch.device] = Counter()
        for source, start, end in pieces:
            if not isinstance(source, bytes):
                sizes[source.device] += end - start
        streams = [
            (backend_of(it).current_stream(it), stream_for("snapshots", it)) for it in filter(has_streams, sizes)
        ]
        for computing, copying in streams:
            copying.wait_stream(computing)
        self._pieces, self.is_frozen = pieces, False
        if may_freeze and all(size <= spare_bytes(device) for device, size in sizes.items()):
            # On the loop's stream, the clones would cut up the memory that is cached for its activations.
            with contextlib.suppress(torch.cuda.OutOfMemoryError), _on_own_streams(sizes):
                self._pieces, self.is_frozen = list(map(_cloned, pieces)), True
            for computing, copying in streams:
                computing.wait_stream(copying)
        self._starts = list(itertools.accumulate((end - start for _, start, end in pieces), initial=0))
        self._is_cuda = any(device.type == "cuda" for device in sizes)
        self._lock = threading.Lock()
        """One slice at a time crosses the bus, so that a gradient waits for no more than that."""

    def read(self, start: int, end: int) -> Array:
        """These bytes of the pieces, which count end to end."""
        first, last = bisect.bisect(self._starts, start) - 1, bisect.bisect_left(self._starts, end)
        pieces = [
            (source, begin + max(start - at, 0), min(stop, begin + end - at))
            for (source, begin, stop), at in zip(self._pieces[first:last], self._starts[first:last], strict=True)
        ]
        devices = {source.device for source, _, _ in pieces if not isinstance(source, bytes)}
        for device in filter(has_streams, devices):
            # A new thread would otherwise begin on the first device, and take memory there.
            backend_of(device).set_device(device)
        with self._lock, _on_own_streams(devices):
            room = torch.empty(end - start, dtype=torch.uint8, device="cpu", pin_memory=self._is_cuda and bool(devices))
            parts = torch.split(room, [stop - begin for _, begin, stop in pieces])
            for part, (source, begin, stop) in zip(parts, pieces, strict=True):
                if isinstance(source, bytes):
                    part.numpy()[:] = np.frombuffer(source, np.uint8)[begin:stop]
                else:
                    part.copy_(bytes_of(source)[begin:stop])
        return room.numpy()


@contextlib.contextmanager
def _on_own_streams(devices: Iterable[torch.device]) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for device in filter(has_streams, devices):
            stack.enter_context(backend_of(device).stream(stream_for("snapshots", device)))
        yield


def _cloned(piece: Piece) -> Piece:
    source, start, end = piece
    if isinstance(source, bytes):
        return piece
    whole = source.detach() if end - start == source.nbytes else bytes_of(source)[start:end]
    return whole.clone(memory_format=torch.contiguous_format), 0, end - start
