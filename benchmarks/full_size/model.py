"""The model that the benchmark trains, and what every element of its state must be after any step.

Gradients are small integers, so their sum is exact in any order. Each tensor repeats with a prime period, from a
phase of its own. So `wrong_elements` can work one block out from the sample numbers alone, and compare every element
with it. It also lets a file system that compresses hold the job's data.
"""

from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from numpy.typing import NDArray

Array = NDArray[np.float32]

STEP_BYTES = 5_260_000_000
PRIME = 1021
#: Tensors are filled and compared in blocks of this many elements, each a whole number of periods.
BLOCK = 64 * PRIME
GLOBAL_BATCH = 8
CHECKING_THREADS = 4
#: The state has the weights and two moments of every tensor.
PARTS = ("w", "m", "v")
TABLE = np.tile(np.random.default_rng(1).permutation(PRIME) - PRIME // 2, BLOCK // PRIME).astype(np.float32)


def sizes(scale: float) -> dict[str, int]:
    """The elements of 400 tensors in the proportions of OPT-1.3B, which has 24 layers of width 2,048."""
    width = 2048
    layer = [width * width, width] * 4 + [4 * width * width, 4 * width, 4 * width * width, width] + [width] * 4
    counts = [50_272 * width, 2050 * width, *layer * 24] + [width] * 14
    factor = scale * STEP_BYTES / 4 / sum(counts)
    return {f"t{index:03}": max(1, round(count * factor)) for index, count in enumerate(counts)}


def pattern(name: str, step: int) -> Array:
    """One block of a tensor's gradient for a sample of weight 1. That of step 0 is its initial state."""
    return np.roll(TABLE, 131 * int(name[1:]) + 7919 * step)


def weight(samples: Iterable[int]) -> int:
    return sum(1 + sample * 37 % 101 for sample in samples)


def fill(array: Array, block: Array) -> None:
    whole = len(array) - len(array) % BLOCK
    array[:whole].reshape(-1, BLOCK)[:] = block
    array[whole:] = block[: len(array) - whole]


def expected(name: str, step: int) -> dict[str, Array]:
    """One block of each part of a tensor's state after `step`. It uses nothing that has passed through the runtime."""
    w = m = v = pattern(name, 0)
    for number in range(1, step + 1):
        gradient = pattern(name, number) * weight(range((number - 1) * GLOBAL_BATCH, number * GLOBAL_BATCH))
        m = m * np.float32(0.9) + gradient
        v = v + gradient * gradient
        w = w - m * np.float32(0.001)
    return {"w": w, "m": m, "v": v}


def wrong_elements(array_of: Callable[[str], Array], scale: float, step: int) -> tuple[int, int]:
    """How many elements of a state differ in any bit from the state after `step`, and how many were compared."""

    def count(name: str, size: int) -> tuple[int, int]:
        wrong = compared = 0
        for part, values in expected(name, step).items():
            bits, right = array_of(f"{part}.{name}").view(np.uint32), values.view(np.uint32)
            assert bits.shape == (size,), f"{part}.{name} has the shape {bits.shape}"
            for start in range(0, size, BLOCK):
                block = bits[start : start + BLOCK]
                wrong += int(np.count_nonzero(block != right[: len(block)]))
                compared += len(block)
        return wrong, compared

    with ThreadPoolExecutor(CHECKING_THREADS) as threads:
        counts = list(threads.map(count, sizes(scale), sizes(scale).values()))
    return sum(wrong for wrong, _ in counts), sum(compared for _, compared in counts)
