"""How a machine's memory and its cores scale, without instep. Run it under `taskset` with few cores, and with many.

taskset -c 0-5 .venv/bin/python benchmarks/machine_limits.py

Each core adds arrays that fit in its cache, and then arrays that don't. The rates count reads and writes.
"""

import multiprocessing
import os
import time

import numpy as np

SECONDS = 2
#: The time in which all processes have made their arrays.
SETUP_S = 1.5


def rate(core: int, array_bytes: int, start: float) -> float:
    os.sched_setaffinity(0, {core})
    total, term, passes = np.ones(array_bytes // 4, np.float32), np.ones(array_bytes // 4, np.float32), 0
    time.sleep(max(0, start - time.monotonic()))
    while time.monotonic() < start + SECONDS:
        total += term
        passes += 1
    return 3 * array_bytes * passes / (time.monotonic() - start)


def main() -> None:
    cores = os.sched_getaffinity(0)
    with multiprocessing.Pool(len(cores)) as pool:
        for name, array_bytes in [("in the cache", 64 << 10), ("from memory", 128 << 20)]:
            start = time.monotonic() + SETUP_S
            rates = pool.starmap(rate, [(core, array_bytes, start) for core in cores], chunksize=1)
            print(f"{len(cores)} cores, {name}: {sum(rates) / 1e9:.0f} GB/s")


if __name__ == "__main__":
    main()
