"""Runs a drill, and every few seconds writes down what its processes and disks have grown to.

    python3 benchmarks/soak/sample.py .venv/bin/instep workloads/soak.toml out/soak [more flags of the drill]

It looks from outside, through /proc and `instep status`. `table.py` reads the samples.
"""

import json
import os
import secrets
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

EVERY_S = 5
ROLES = {"coordinator": "coordinator", "run": "agent", "stand-in": "worker"}


def descendants(pid: int) -> Iterator[int]:
    for children in Path(f"/proc/{pid}/task").glob("*/children"):
        with suppress(OSError):
            for child in map(int, children.read_text().split()):
                yield child
                yield from descendants(child)


def command_line(pid: int) -> list[str]:
    return Path(f"/proc/{pid}/cmdline").read_text().split("\0")


def shared_bytes(pid: int) -> int:
    """The pages behind each shared-memory file that is open, touched by this process or not."""
    files = {}
    for fd in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(OSError):
            if "memfd:" in os.readlink(fd):
                file = fd.stat()
                files[file.st_ino] = file.st_blocks * 512
    return sum(files.values())


def measure(pid: int, role: str) -> dict[str, Any]:
    root = Path(f"/proc/{pid}")
    status = dict(line.split(":", 1) for line in (root / "status").read_text().splitlines())
    return {
        "pid": pid,
        "role": role,
        "private": int(status["RssAnon"].split()[0]) << 10,
        "shared": max(int(status["RssShmem"].split()[0]) << 10, shared_bytes(pid)),
        "threads": int(status["Threads"]),
        "descriptors": len(os.listdir(root / "fd")),
        "mappings": (root / "maps").read_text().count("\n"),
    }


def used(folder: Path) -> int:
    total = 0
    for parent, _, names in os.walk(folder):
        for name in names:
            with suppress(OSError):
                total += os.lstat(os.path.join(parent, name)).st_blocks * 512
    return total


def status(instep: str, coordinators: list[str]) -> dict[str, Any]:
    """Empty while no leader answers."""
    with suppress(subprocess.TimeoutExpired, ValueError):
        command = [instep, "status", "--json", "--join", ",".join(coordinators)]
        return dict(json.loads(subprocess.run(command, capture_output=True, timeout=3).stdout))
    return {}


def sample(instep: str, drill: int, disks: Path) -> dict[str, Any]:
    processes, coordinators, host_disks = [], [], []
    for pid in descendants(drill):
        # It may die at any point, and the fields of one that has just done so are missing.
        with suppress(OSError, KeyError, IndexError):
            words = command_line(pid)
            role = "etcd" if words[0].endswith("etcd") else ROLES[words[1]]
            processes.append(measure(pid, role))
            if role == "coordinator":
                coordinators.append(words[words.index("--listen") + 1])
            if role == "agent":
                host_disks.append(used(Path(words[words.index("--dir") + 1])))
    job = status(instep, coordinators)
    ledgers = [0]
    for database in disks.glob("*/**/member/snap/db"):
        with suppress(OSError):
            ledgers.append(database.stat().st_size)
    return {
        "processes": processes,
        "host_disks": host_disks,
        "store": used(disks / "store"),
        "ledger": max(ledgers),
        "ledger_disk": max((used(member) for member in disks.glob("*/**/member")), default=0),
        "committed": job.get("committed"),
        "epoch": job.get("epoch"),
        "commits_ms": [step["at_ms"] for step in job.get("steps", [])[-16:]],
        "load": os.getloadavg()[0],
    }


def main(instep: str, workload: str, out: str, *flags: str) -> int:
    os.environ["INSTEP_TOKEN"] = secrets.token_hex(16)
    Path(out).mkdir(parents=True, exist_ok=True)
    began = time.monotonic()
    with (
        subprocess.Popen([instep, "drill", workload, "--out", out, *flags]) as drill,
        Path(out, "samples.jsonl").open("w", buffering=1) as samples,
    ):
        while drill.poll() is None:
            time.sleep(EVERY_S)
            with suppress(OSError):
                row = sample(instep, drill.pid, Path(out, "instep-disks"))
                print(json.dumps({"s": round(time.monotonic() - began), **row}), file=samples)
    return drill.returncode


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) > 3 else __doc__)
