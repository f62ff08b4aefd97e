"""What every peer's worker does besides communicate: keep pace, generate, apply and record."""

import ctypes
import json
import os
import random
import time
import zlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from peers import workload

WAKING_S = 0.005  # tensors that fall due within this long are handed over together
DIGEST_ELEMENTS = 4096  # of the state, a step; the window rotates


class Group(NamedTuple):
    """Tensors that are handed over together, once this share of the compute has passed."""

    tensors: range
    elements: slice
    due: float


class Work:
    def __init__(self) -> None:
        self.folder = Path(os.environ["PEERS_RUN"])
        self.tuning: dict[str, Any] = json.loads(os.environ["PEERS_TUNING"])
        self.workload = workload.load(self.folder / "workload.toml")
        self.offsets = self.workload.offsets()
        self.count = self.offsets[-1]
        self.state = np.full(self.count * self.workload.state_ratio, 0.5, np.float32)
        self.gradient = np.zeros(self.count, np.float32)
        self.step = 0

        self._kernel = ctypes.CDLL(os.environ["PEERS_KERNEL"])
        address, size, f32 = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_float
        self._kernel.generate.argtypes = [address, address, size, size, f32]
        self._kernel.apply.argtypes = [address, address, size, size, f32]
        self._random = random.Random(f"{self.workload.seed}/{os.getpid()}")
        name = f"{os.environ.get('PEERS_HOST', 0)}-{os.getpid()}.steps"
        self._record = open(self.folder / name, "ab", buffering=0)
        self.begin()

    def groups(self, share: float = 0.0) -> list[Group]:
        """The tensors, last first, in groups of at least `share` of the bytes or one waking."""
        backward_s = self.workload.compute_s * 2 / 3
        least = self.count * (max(share, WAKING_S / backward_s) if backward_s else 1)
        groups, end = [], self.workload.tensors
        for first in reversed(range(end)):
            elements = slice(self.offsets[first], self.offsets[end])
            if elements.stop - elements.start >= least or first == 0:
                due = 1 - elements.start / self.count * 2 / 3
                groups.append(Group(range(first, end), elements, due))
                end = first
        return groups

    def begin(self) -> None:
        """Starts a step's compute. `apply` does this; call it after a failure or a restore."""
        jitter = self.workload.jitter
        self._began = time.monotonic()
        self._compute_s = self.workload.compute_s * self._random.uniform(1 - jitter, 1 + jitter)
        self._salt = self._random.randrange(1, 1024) / 1024

    def compute(self, group: Group) -> None:
        part = group.elements
        gradient, state = self.gradient.ctypes.data, self.state.ctypes.data
        self._kernel.generate(gradient, state, part.start, part.stop, self._salt)
        if (early := self._began + self._compute_s * group.due - time.monotonic()) > 0:
            time.sleep(early)

    def backward(self, groups: list[Group]) -> Iterator[Group]:
        for group in groups:
            self.compute(group)
            yield group

    def apply(self, members: int, scale: float, contributed: bool = True) -> None:
        """Commits the step whose mean is `scale * gradient`, and records it for history.py."""
        now, salt = time.monotonic(), self._salt if contributed else 0
        self.begin()
        state, total = self.state.ctypes.data, self.gradient.ctypes.data
        wrong = self._kernel.apply(state, total, self.count, self.workload.state_ratio, scale)
        self.step += 1
        window = self.step * DIGEST_ELEMENTS % self.count
        digest = zlib.crc32(self.state[window : window + DIGEST_ELEMENTS].data)
        mean = scale * float(self.gradient[0])
        line = f"{self.step} {now:.6f} {members} {salt} {mean:.9f} {digest} {wrong}\n"
        self._record.write(line.encode())
