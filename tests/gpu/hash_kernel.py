"""Compares the kernel that hashes a state with the xxhash library: `hash_kernel.py DEVICE CASES BLOCKS`.

On a CPU it needs TRITON_INTERPRET=1.
"""

import random
import sys

import numpy as np
import torch
import xxhash

from instep.torch._devices import xxh3_kernel
from instep.torch._devices.pieces import bytes_of
from instep.torch._devices.xxh3_kernel import BLOCK_BYTES

SIZES = 1, 4, 12, 16, 4097, 8192, BLOCK_BYTES, 2 * BLOCK_BYTES + 48, 3 * BLOCK_BYTES + 5


def on_the_cpu(numbers, pieces):
    def content(source):
        return source if isinstance(source, bytes) else bytes_of(source).cpu().numpy().tobytes()

    data = memoryview(b"".join(content(source)[start:end] for source, start, end in pieces))
    blocks = (data[start : start + BLOCK_BYTES] for start in range(0, len(data), BLOCK_BYTES))
    return sum(map(xxhash.xxh3_64_intdigest, blocks, numbers)) % (1 << 64)


def random_pieces(draw, blocks, device):
    pieces, left = [], blocks * BLOCK_BYTES
    while left:
        size = min(left, draw.choice(SIZES))
        skip, kind = draw.choice([0, 0, 3, 16]), draw.random() if pieces else 1
        if kind < 0.2:
            source = draw.randbytes(skip + size)
        elif kind < 0.3:
            source = torch.randn(8, (skip + size) // 32 + 1, device=device).t()
        else:
            source = torch.randint(256, (skip + size,), dtype=torch.uint8, device=device)
        pieces.append((source, skip, skip + size))
        left -= size
    return pieces


def main(device, cases, most_blocks):
    xxh3_kernel.check(torch.device(device))
    for seed in range(cases):
        draw = random.Random(seed)
        xxh3_kernel._MOST_SCRATCH_BYTES = [256 << 20, BLOCK_BYTES, 5 * BLOCK_BYTES // 2][seed % 3]
        numbers = [draw.randrange(1 << draw.choice([4, 16, 40])) for _ in range(draw.randint(2, most_blocks))]
        pieces = random_pieces(draw, len(numbers), device)
        assert xxh3_kernel.hash_blocks(np.array(numbers, np.uint64), pieces) == on_the_cpu(numbers, pieces), seed
    print(f"{cases} random cuts give the CPU's hash")


if __name__ == "__main__":
    main(sys.argv[1], *map(int, sys.argv[2:]))
