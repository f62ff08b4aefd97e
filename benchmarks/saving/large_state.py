"""Times `instep export` and `instep fork` on a large state, beside a plain copy of the same files.

.venv/bin/python benchmarks/saving/large_state.py FOLDER [GB]

The job is made once, and stays in FOLDER. It needs twice the state on that disk, and three times in memory.
"""

import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

import instep

INSTEP = Path(sys.executable).with_name("instep")


def save_state(gigabytes: float) -> None:
    state = {f"w{index}": np.arange(int(gigabytes * 1e9 / 800), dtype=np.int64) + index for index in range(100)}
    with instep.join(state, id, batch=1) as job:
        for _ in job.steps(until=0):
            pass


def measure(name: str, command: list[object], out: Path) -> None:
    began = time.monotonic()
    child = subprocess.Popen(list(map(str, command)), stderr=subprocess.DEVNULL)
    _, status, usage = os.wait4(child.pid, 0)
    seconds, cpu = time.monotonic() - began, usage.ru_utime + usage.ru_stime
    print(f"{name}: status {status}, {seconds:.1f} s, {cpu:.1f} s of CPU, {usage.ru_maxrss >> 10} MiB", flush=True)
    shutil.rmtree(out)
    out.mkdir()


def main(folder: str, gigabytes: str = "15.8") -> None:
    job, out = Path(folder, "job"), Path(folder, "out")
    if "LOCAL_RANK" in os.environ:
        return save_state(float(gigabytes))
    out.mkdir(parents=True, exist_ok=True)
    if not job.exists():
        worker = [sys.executable, __file__, folder, gigabytes]
        subprocess.run([INSTEP, "run", "--workers", "1", "--dir", job, "--", *worker], check=True)
        return print("made the job; run this again to time it")
    measure("export", [INSTEP, "export", "--dir", job, "--out", out / "state.safetensors"], out)
    measure("fork", [INSTEP, "fork", "--from", job, "--step", 0, "--dir", out / "new"], out)
    copy = 'cat "$0"/pieces/snapshot-* | dd of="$1"/copy bs=16M iflag=fullblock conv=fsync'
    return measure("cat and dd", ["sh", "-c", copy, job, out], out)


if __name__ == "__main__":
    main(*sys.argv[1:])
