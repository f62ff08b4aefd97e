"""What the job uses of the machine, and the limits at which the benchmark stops it."""

import os
import shutil
import subprocess
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from soak.sample import descendants

GB = 1e9
LEAST_AVAILABLE_MEMORY = 12 * GB
#: The job itself keeps room in its store for one more snapshot, and may use all of that.
LEAST_FREE_DISK = 0.1 * GB


class Stopped(Exception):
    """The run can't go on, for the reason given."""


def kilobytes(file: Path, field: str) -> int:
    lines = (line.split() for line in file.read_text().splitlines())
    return next((int(words[1]) for words in lines if words[0] == f"{field}:"), 0)


def private_memory(pid: int) -> int:
    with suppress(OSError):
        return kilobytes(Path(f"/proc/{pid}/status"), "RssAnon") << 10
    return 0


def shared_memory(pids: Iterable[int], kind: str = "") -> int:
    """Counts each file that these processes have open once, if `kind` is part of its name."""
    shared = {}
    for pid in pids:
        with suppress(OSError):
            for descriptor in Path(f"/proc/{pid}/fd").iterdir():
                with suppress(OSError):
                    if "memfd:" in (name := os.readlink(descriptor)) and kind in name:
                        file = descriptor.stat()
                        shared[file.st_ino] = file.st_blocks * 512
    return sum(shared.values())


def disk_used(folder: Path) -> int:
    used = 0
    for parent, _, names in os.walk(folder):
        for name in names:
            with suppress(OSError):
                used += Path(parent, name).stat().st_blocks * 512
    return used


class Guard:
    """Keeps the peaks of what the job uses, and raises `Stopped` before it harms the machine."""

    def __init__(self, out: Path, data: Path, most_memory: float) -> None:
        # If `data` is a file system of its own, its image is beside it.
        self.disks = [out, data.parent]
        self.data, self.most_memory = data, most_memory
        self.memory = self.disk = 0
        self.peak_memory = self.peak_disk = 0
        self.loads: list[float] = []
        #: The pid of each host's agent, which has all of the host's shared memory open.
        self.hosts: dict[str, int] = {}
        #: What each host uses of --memory, and the peaks of that and of --disk.
        self.buffers: dict[str, int] = {}
        self.peak_buffers: Counter[str] = Counter()
        self.peak_folders: Counter[str] = Counter()
        #: An agent's private memory, which --memory doesn't cover.
        self.peak_of_an_agent = 0
        self.at_the_peak = ""

    def describe_hosts(self) -> str:
        def parts(pid: int) -> str:
            sizes = shared_memory([pid], "results"), shared_memory([pid], "arena"), private_memory(pid)
            return " + ".join(f"{size / GB:.2f}" for size in sizes)

        return "GB of results + arenas + private: " + "; ".join(map(parts, self.hosts.values()))

    def look(self) -> None:
        pids = list(descendants(os.getpid()))
        self.memory, self.disk = sum(map(private_memory, pids)) + shared_memory(pids), disk_used(self.data)
        self.buffers = {name: shared_memory([pid]) for name, pid in self.hosts.items()}
        self.peak_of_an_agent = max([self.peak_of_an_agent, *map(private_memory, self.hosts.values())])
        self.peak_buffers |= Counter(self.buffers)
        self.peak_folders |= Counter({name: disk_used(self.data / name) for name in self.hosts})
        if self.memory > self.peak_memory:
            self.at_the_peak = self.describe_hosts()
        self.peak_memory, self.peak_disk = max(self.peak_memory, self.memory), max(self.peak_disk, self.disk)
        self.loads.append(os.getloadavg()[0])
        if self.memory > self.most_memory:
            raise Stopped(f"the job uses {self.memory / GB:.1f} GB of memory")
        if kilobytes(Path("/proc/meminfo"), "MemAvailable") << 10 < LEAST_AVAILABLE_MEMORY:
            raise Stopped("the machine is short of memory")
        if any(shutil.disk_usage(folder).free < LEAST_FREE_DISK for folder in self.disks):
            raise Stopped("the machine's disk is nearly full")


@contextmanager
def data_folder(folder: Path, size: float | None) -> Iterator[None]:
    """Makes the folder, and removes it afterwards. With a size it is a file system of its own, which needs root."""
    folder.mkdir()
    if size is None:
        try:
            yield
        finally:
            shutil.rmtree(folder)
        return
    image = folder.with_suffix(".img")
    try:
        with image.open("wb") as file:
            file.truncate(int(size) >> 20 << 20)
        subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-N", "65536", "-J", "size=32", image], check=True)
        # With `discard`, what the job deletes is given back to the machine.
        subprocess.run(["mount", "-o", "loop,discard", image, folder], check=True)
        try:
            device = subprocess.check_output(["findmnt", "-n", "-o", "SOURCE", folder], text=True).strip()
            subprocess.run(["losetup", "--direct-io=on", device], check=True)
            yield
        finally:
            subprocess.run(["umount", "--lazy", folder], check=True)
    finally:
        image.unlink()
        folder.rmdir()
