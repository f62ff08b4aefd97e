"""Times `instep export` and `instep fork` on a large state, beside plain copies, and compares every byte.

.venv/bin/python benchmarks/saving/large_state.py FOLDER [GB [S3_SERVER]]

The job is made once, and stays in FOLDER. It needs three times the state on that disk, and in memory.
S3_SERVER is what `cargo build --release -p instep-storage --example s3_server` builds. It uses the same disk.
Every source is dropped from the page cache before it is read.
"""

import json
import os
import shutil
import socket
import subprocess
import sys
import time
from multiprocessing import Pool
from pathlib import Path

import numpy as np

import instep

INSTEP = Path(sys.executable).with_name("instep")
TENSORS = 100
CURL = "curl --fail --no-progress-meter --parallel --parallel-immediate --parallel-max 8 --user id:secret".split()
CURL += ["--aws-sigv4", "aws:amz:us-east-1:s3", "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]


def tensor(index: int, gigabytes: float) -> np.ndarray:
    """No two elements of the state are equal, and all of their bytes vary."""
    length = int(gigabytes * 1e9 / 8 / TENSORS)
    return np.arange(index * length, (index + 1) * length, dtype=np.int64) * 0x1E3779B97F4A7C15


def save_state(gigabytes: float) -> None:
    state = {f"w{index}": tensor(index, gigabytes) for index in range(TENSORS)}
    with instep.join(state, id, batch=1) as job:
        for _ in job.steps(until=0):
            pass


def has_tensor(export: Path, index: int, gigabytes: float) -> bool:
    with export.open("rb") as file:
        start, end = json.loads(file.read(int.from_bytes(file.read(8), "little")))[f"w{index}"]["data_offsets"]
        file.seek(start, os.SEEK_CUR)
        return file.read(end - start) == tensor(index, gigabytes).tobytes()


class Bench:
    def __init__(self, folder: Path, gigabytes: float) -> None:
        self.folder, self.gigabytes = folder, gigabytes
        self.job, self.out = folder / "job", folder / "out"

    def measure(self, name: str, *command: object) -> None:
        os.sync()
        for path in filter(Path.is_file, self.folder.rglob("*")):
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        began = time.monotonic()
        child = subprocess.Popen(list(map(str, command)))
        _, status, usage = os.wait4(child.pid, 0)
        seconds, cpu = time.monotonic() - began, usage.ru_utime + usage.ru_stime
        print(f"{name}: status {status}, {seconds:.1f} s, {cpu:.1f} s of CPU, {usage.ru_maxrss >> 10} MiB", flush=True)

    def export(self, name: str, *source: object) -> None:
        file = self.out / "state.safetensors"
        self.measure(name, INSTEP, "export", *source, "--out", file)
        with Pool(16) as pool:
            equal = sum(pool.starmap(has_tensor, [(file, index, self.gigabytes) for index in range(TENSORS)]))
        if equal != TENSORS:
            sys.exit(f"only {equal} of {TENSORS} tensors have the right bytes")
        file.unlink()

    def fork(self, name: str, source: object, *place: object) -> None:
        self.measure(name, INSTEP, "fork", "--from", source, "--step", 0, *place)

    def on_disk(self) -> None:
        new = self.out / "new"
        self.fork("fork, disk to disk", self.job, "--dir", new)
        self.export("export of that", "--dir", new)
        shutil.rmtree(new)
        self.measure("cp and sync", "sh", "-c", 'cp -r --reflink=never "$0" "$1" && sync -f "$1"', self.job, new)
        shutil.rmtree(new)

    def on_store(self, program: str) -> None:
        bucket = self.out / "s3" / "bucket"
        bucket.mkdir(parents=True)
        with socket.create_server(("127.0.0.1", 0)) as free:
            address = f"127.0.0.1:{free.getsockname()[1]}"
        os.environ.update(AWS_ENDPOINT=f"http://{address}", AWS_ACCESS_KEY_ID="id", AWS_SECRET_ACCESS_KEY="secret")
        server = subprocess.Popen([program, address, bucket.parent])
        try:
            self.fork("fork, disk to S3", self.job, "--store", "s3://bucket/first")
            self.fork("fork, S3 to S3", "s3://bucket/first", "--store", "s3://bucket/second")
            shutil.rmtree(bucket / "first")
            self.export("export of that", "--store", "s3://bucket/second")
            self.with_curl(f"http://{address}/bucket", bucket)
        finally:
            server.kill()

    def with_curl(self, url: str, bucket: Path) -> None:
        """Gets the same objects, and puts them again, eight at a time."""
        gets, puts = [], []
        for number, path in enumerate(filter(Path.is_file, (bucket / "second" / "data").iterdir())):
            gets += ["--output", self.out / str(number), f"{url}/{path.relative_to(bucket)}"]
            puts += ["--upload-file", self.out / str(number), f"{url}/plain/{number}"]
        self.measure("curl from S3, and sync", "sh", "-c", '"$@" && sync -f "$0"', self.out, *CURL, *gets)
        shutil.rmtree(bucket / "second")
        self.measure("curl to S3", *CURL, *puts)


def main(folder: str, gigabytes: str = "15.8", s3_server: str | None = None) -> None:
    if "LOCAL_RANK" in os.environ:
        return save_state(float(gigabytes))
    bench = Bench(Path(folder), float(gigabytes))
    if not bench.job.exists():
        worker = [sys.executable, __file__, folder, gigabytes]
        subprocess.run([INSTEP, "run", "--workers", "1", "--dir", bench.job, "--", *worker], check=True)
        return print("made the job; run this again to time it")
    shutil.rmtree(bench.out, ignore_errors=True)
    bench.out.mkdir()
    try:
        bench.on_disk()
        if s3_server:
            bench.on_store(s3_server)
    finally:
        shutil.rmtree(bench.out)
    return print("every byte of each export is right")


if __name__ == "__main__":
    main(*sys.argv[1:])
