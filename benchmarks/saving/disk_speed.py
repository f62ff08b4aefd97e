"""What a disk takes from eight writers that go round the cache: into new files, over old ones, and when deleting.

.venv/bin/python benchmarks/saving/disk_speed.py FOLDER [GB]

Each rate is for the next 4 GiB, so a disk that is quick only until some cache is full shows that.
"""

import mmap
import os
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CHUNK, FILE_BYTES, WRITERS = 4 << 20, 128 << 20, 8
FILES_PER_RATE = 32


def main(folder: str, gigabytes: str = "24") -> None:
    chunk = mmap.mmap(-1, CHUNK)
    chunk.write(os.urandom(CHUNK))

    def write(path: Path) -> None:
        file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
        for _ in range(FILE_BYTES // CHUNK):
            os.write(file, chunk)
        os.fdatasync(file)
        os.close(file)

    with tempfile.TemporaryDirectory(dir=folder) as place, ThreadPoolExecutor(WRITERS) as threads:
        count = max(1, round(float(gigabytes) * 1e9 / FILE_BYTES / FILES_PER_RATE))
        batches = [[Path(place, f"{batch}-{file}") for file in range(FILES_PER_RATE)] for batch in range(count)]
        for name, work in [("new files", write), ("overwriting", write), ("deleting", Path.unlink)]:
            rates = []
            for batch in batches:
                began = time.monotonic()
                list(threads.map(work, batch))
                rates.append(FILES_PER_RATE * FILE_BYTES / 1e9 / (time.monotonic() - began))
            print(f"{name}, GB/s:", *(f"{rate:.2f}" for rate in rates), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
