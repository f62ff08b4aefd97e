"""What a worker sends, what it must get back, and what its state must then be.

A contribution is a fixed pattern times 256 small whole numbers that are drawn anew for every try. Sums of those are
exact in any order, so the checker knows every bit of a result without knowing how the runtime adds.
"""

import functools
import hashlib
import random
import zlib
from dataclasses import dataclass

import ml_dtypes
import numpy as np

LANES = 256
ERA = 40  # steps with the same tensors: long enough for any cache to trust them

# Nine tenths of the tensors are of the first kind.
KINDS = [
    (np.float32, "mean"),
    (np.float32, "sample_mean"),
    (np.float16, "mean"),
    (ml_dtypes.bfloat16, "mean"),
    (ml_dtypes.bfloat16, "max"),
    (np.float64, "sum"),
    (np.int32, "mean"),
    (np.int64, "sample_mean"),
    (np.int64, "min"),
]


def draw(*key) -> int:
    """40 bits that depend on `key` alone."""
    return int.from_bytes(hashlib.shake_128(repr(key).encode()).digest(5), "little")


def lanes_of(worker: int, step: int, attempt: int, samples, chain: str):
    key = f"{worker} {step} {attempt} {samples} {chain}"
    return np.frombuffer(hashlib.shake_128(key.encode()).digest(LANES), np.int8) >> 3


@dataclass(frozen=True)
class Group:
    """Tensors of one type and operation, cut from one array: (name, start, shape) each."""

    dtype: type
    op: str
    pattern: np.ndarray
    tensors: list

    def cut(self, values):
        flat = values.astype(self.dtype, copy=False).reshape(-1)
        return {name: flat[at : at + shape[0] * shape[1]].reshape(shape) for name, at, shape in self.tensors}

    def contribution(self, lanes):
        return self.cut(self.pattern * lanes.astype(np.float32))

    def result(self, lanes, weights):
        """`lanes` has a row for each member, and `weights` their numbers of samples."""
        weights = weights if self.op == "sample_mean" else np.ones_like(weights)
        combined = {"min": lanes.min(0), "max": lanes.max(0)}.get(self.op, weights @ lanes)
        values = self.pattern * combined.astype(np.float64 if self.dtype is np.float64 else np.float32)
        if self.op.endswith("mean"):
            whole = np.issubdtype(self.dtype, np.integer)
            values = values.astype(np.int64) // weights.sum() if whole else values / np.float32(weights.sum())
        return self.cut(values)


def groups(step: int, tensors: int, size: int) -> list[Group]:
    """The tensors of a step: steady for an era, but for a rare step that is out of line."""
    return _groups((step // ERA + (draw("odd", step) % 50 == 0)) % 6, tensors, size)


@functools.lru_cache(maxsize=2)
def _groups(era, tensors, size):
    # From one era to the next the same names get other shapes (1), or other types (3), some are left out (4), or all
    # are new (5). Era 2 goes back to era 0, whose signatures the runtime has seen before.
    rare = max(1, tensors // 80)
    counts = [tensors - rare * (len(KINDS) - 1)] + [rare] * (len(KINDS) - 1)
    made = []
    for index, count in enumerate(counts):
        dtype, op = KINDS[1 + index % (len(KINDS) - 1)] if era == 3 and index else KINDS[index]
        sizes = random.Random(index)
        shares = [sizes.choice([0.002, 0.002, 1, 3]) for _ in range(count)]
        room = size * count / tensors / np.dtype(dtype).itemsize / sum(shares)
        placed, at = [], 0
        for number, share in enumerate(shares):
            half = max(1, int(share * room / 2))
            if era != 4 or number % 3 != 1:
                name = f"{'new' if era == 5 else 'layer'}.{index}.{number}"
                placed.append((name, at, (half, 2) if era == 1 else (2, half)))
            at += 2 * half
        pattern = np.random.default_rng(index).integers(1, 8, (at // LANES + 1, LANES), np.int8)
        made.append(Group(dtype, op, pattern.astype(np.float32), placed))
    return made


def new_state(chain: str, size: int) -> dict:
    """Every process starts from a `chain` of its own, so a joiner that keeps any of its own state shows."""
    values = np.random.default_rng(int(chain, 16)).integers(0, 2**32, (2, size // 4), np.uint32)
    return {"chain": chain, "weights": values[0], "frozen": values[1], "schedule": {"rate": 1}}


def apply(state: dict, step: int, results) -> str:
    """Folds results into the state in a way that depends on their order. Returns their digest."""
    tensors = [(name, results[name]) for name in sorted(results)]
    data = b"".join(tensor.tobytes() for _, tensor in tensors)
    signatures = repr([(name, tensor.dtype.char, tensor.shape) for name, tensor in tensors])
    digest = f"{zlib.crc32(data):08x}{zlib.crc32(signatures.encode()):08x}"
    words = np.frombuffer(data, np.uint32, min(len(data) // 4, len(state["weights"])))
    if "moments" not in state:  # as an optimizer's do, they appear at the first step
        state["moments"] = np.zeros_like(state["weights"])
    state["moments"][: len(words)] += words
    state["weights"] += state["moments"]
    state["schedule"]["rate"] = (state["schedule"]["rate"] * 31 + step) % 1_000_003
    state["chain"] = next_chain(state["chain"], step, digest)
    return digest


def next_chain(chain: str, step: int, digest: str) -> str:
    """The name of a state, which depends on every step that led to it."""
    return f"{draw(chain, step, digest):010x}"


def whole_digest(state: dict) -> int:
    arrays = [zlib.crc32(state[name]) for name in ("weights", "frozen", "moments") if name in state]
    return draw(state["chain"], state["schedule"]["rate"], arrays)
