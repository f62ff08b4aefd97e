"""When each tensor falls due, the sleep that stands in for computing it, and the drill's orders."""

import math
import os
import struct
import time
from bisect import bisect_right
from typing import NamedTuple

import numpy as np

from .plan import Plan
from .recipe import gradient, mix, mix_all, multiples_of_golden

WAKING_S = 0.005
NEARBY = 16
POLL_S = 0.01
LONGEST_SLEEP_S = 0.25
WAYS = "shape", "reshape", "dtype", "name", "missing", "extra", "twice", "wait_order"


class Orders(NamedTuple):
    stalled: bool
    how: str
    mismatches: int
    factor: float


class Control:
    """Reads the file of crates/standin/src/control.rs."""

    def __init__(self, path: str) -> None:
        self._file = os.open(path, os.O_RDONLY)
        self._bytes: bytes | None = None

    def read(self) -> Orders:
        if (now := os.pread(self._file, 8, 0)) != self._bytes:
            stalled, way, mismatches, factor = struct.unpack("<?BHf", now.ljust(8, b"\0"))
            self._bytes, self._orders = now, Orders(stalled, WAYS[way % len(WAYS)], mismatches, factor or 1.0)
        return self._orders


class Schedule:
    """One worker's plan for a step."""

    def __init__(self, plan: Plan) -> None:
        self._plan = plan
        self._key = gradient(plan.label, [], plan.seed)
        self._backward = np.arange(len(plan.tensors))[::-1]
        self._counters = multiples_of_golden(0, len(plan.tensors) + 1)
        self._bytes = np.array([tensor.end - tensor.start for tensor in plan.tensors], np.float64)
        self._windows = np.arange(len(plan.tensors), dtype=np.uint64) // np.uint64(NEARBY) << np.uint64(32)
        self.tensors: list[int] = []
        self.compute_s = 0.0

    def draw(self, step: int, samples: int) -> None:
        plan = self._plan
        random = mix_all(self._counters + np.uint64(mix(self._key ^ step))) >> 32
        jitter = 1 + plan.jitter * (int(random[-1]) / 2**31 - 1)
        self.compute_s = plan.compute_s * jitter * samples / plan.starting_share

        kept = self._backward
        if plan.skip:
            kept = np.flatnonzero(mix_all(self._counters[:-1] + np.uint64(mix(plan.seed ^ step))) >> 32 >= plan.skip)
            kept = kept[::-1]
        if plan.order != "backward":
            free = max(0, len(kept) - 2 * plan.waits)
            keys = random[:free] | self._windows[:free] if plan.order == "nearby" else random[:free]
            kept = np.concatenate([kept[keys.argsort()], kept[free:]])
        self.tensors = kept.tolist()

    def wakings(self) -> list[tuple[float, int]]:
        """Each waking's time into the compute, and how many tensors are due by then."""
        if self.compute_s <= WAKING_S or not self.tensors:
            return [(self.compute_s, len(self.tensors))]
        done = self._bytes[self.tensors].cumsum()
        due_s = (self.compute_s * (1 + 2 * done / done[-1]) / 3).tolist()
        wakings, count = [], 0
        while count < len(due_s):
            count = bisect_right(due_s, due_s[count] + WAKING_S)
            wakings.append((due_s[count - 1], count))
        return wakings


class Clock:
    """Measures a step's compute, which runs slower or not at all when the drill says so."""

    def __init__(self, control: Control, factor: float, in_apply_s: float) -> None:
        """Compute includes the `apply` that led to this step, but none of the time that the runtime has taken since."""
        self._control = control
        self._mark = time.monotonic()
        self._done_s = in_apply_s / factor
        self._factor = factor

    def __enter__(self) -> None:
        """Stops the clock for calls to the runtime."""
        self._stopped = time.monotonic()

    def __exit__(self, *_: object) -> None:
        self._mark += time.monotonic() - self._stopped

    def sleep_until(self, due_s: float) -> None:
        while True:
            stalled, _, _, factor = self._control.read()
            now = time.monotonic()
            self._done_s += (now - self._mark) / self._factor
            self._mark, self._factor = now, math.inf if stalled else factor
            left_s = (due_s - self._done_s) * factor
            if stalled or left_s > 0:
                time.sleep(POLL_S if stalled else min(left_s, LONGEST_SLEEP_S))
            if not stalled and left_s <= LONGEST_SLEEP_S:
                return
