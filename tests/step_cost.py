"""What the steps of a real job cost, in units that a busy machine hardly changes. See journal/tests-without-a-pace.md.

At any moment a job computes, waits for a disk, waits for a timer, or waits for a core. The job decides the first three,
so they get limits. The machine decides the last, and how long one sync takes.
"""

import contextlib
import os
import re
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

from chronicle import newest_receipt

LONGEST_STALL_S = 45
SAMPLE_EVERY_S = 0.05


class Cost(NamedTuple):
    processor_ms: float
    """Of all the job's processes together."""
    idle_ms: float
    """The time in which none of their threads ran, or waited for a core or a disk."""
    syncs: float


class Meter:
    """For a job whose workers log a `receipt` with its `step`. Make it before the cluster's first process."""

    def __init__(self, cluster):
        self._cluster, self._sync_count = cluster, cluster.dir / "syncs"
        self._sync_count.touch()
        library = cluster.dir / "count_syncs.so"
        subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).with_name("count_syncs.c"), "-o", library], check=True)
        cluster.env |= {"LD_PRELOAD": str(library), "SYNC_COUNT": str(self._sync_count)}

    def run_until(self, step: int, most: Cost, look: Callable[[], object] = lambda: None) -> None:
        """Steps must keep coming until this one has a receipt, and cost no more on average. `look` is called often."""
        (first,) = self._cluster.wait_events("receipt")[-1:]
        pids = self._pids()
        processor_s, syncs = sum(map(_processor_s, pids)), self._syncs()
        newest, idle_s, progressed, sampled = first.step, 0.0, time.monotonic(), time.monotonic()
        while newest < step:
            look()
            time.sleep(SAMPLE_EVERY_S)
            now, is_idle = time.monotonic(), not any(map(_is_busy, pids))
            if (seen := newest_receipt(self._cluster)) > newest:
                newest, progressed = seen, now
            # The test may hold the job at that step.
            idle_s += now - sampled if is_idle and newest < step else 0
            sampled = now
            assert now - progressed < LONGEST_STALL_S, f"no step after {newest}: {self._cluster.status()}"
        totals = 1000 * (sum(map(_processor_s, pids)) - processor_s), 1000 * idle_s, self._syncs() - syncs
        cost = Cost(*(round(total / max(newest - first.step, 1), 2) for total in totals))
        print(f"steps {first.step} to {newest}: {cost}")
        assert all(found <= limit for found, limit in zip(cost, most, strict=True)), f"{cost} exceeds {most}"

    def _pids(self) -> set[int]:
        cluster = self._cluster
        servers = [cluster.s3_server] if hasattr(cluster, "s3_server") else []
        machines = [*cluster.coordinators, *cluster.hosts, *cluster.etcd_members, *servers]
        workers = cluster.events("started")
        return {machine.pid for machine in machines if machine.running} | {worker.pid for worker in workers}

    def _syncs(self) -> float:
        """etcd uses no C library, but keeps a count of its own. Its members sync at the same time, so one counts."""
        return self._sync_count.stat().st_size + sum(map(_etcd_syncs, self._cluster.etcd_members[:1]))


def run_to_end(process, processor_s: float, idle_s: float) -> int:
    """Returns its exit code. It and its descendants may use so much processor time, and all be idle for so long."""
    used, idle, sampled = {}, 0.0, time.monotonic()
    while process.running:
        time.sleep(4 * SAMPLE_EVERY_S)
        now, is_busy = time.monotonic(), False
        for pid in _with_descendants(process.pid):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                used[pid] = _processor_s(pid)
                is_busy = is_busy or _is_busy(pid)
        idle, sampled = idle + (0 if is_busy else now - sampled), now
        assert sum(used.values()) <= processor_s and idle <= idle_s, f"used {used}, and was idle for {idle} s"
    print(f"{sum(used.values()):.0f} s of processor time, and {idle:.0f} s idle")
    return process.wait()


def _with_descendants(pid: int) -> Iterator[int]:
    yield pid
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            for child in Path(f"/proc/{pid}/task/{thread}/children").read_text().split():
                yield from _with_descendants(int(child))


def _etcd_syncs(member) -> float:
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"{member.address}/metrics") as answer:
        return float(re.search(r"^etcd_disk_wal_fsync_duration_seconds_count (\S+)", answer.read().decode(), re.M)[1])


def _stat(path: str) -> list[bytes]:
    """The fields from the state on. See proc_pid_stat(5)."""
    with open(path, "rb", buffering=0) as file:
        return file.read(4096).rpartition(b")")[2].split()


def _processor_s(pid: int) -> float:
    user, system = _stat(f"/proc/{pid}/stat")[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def _is_busy(pid: int) -> bool:
    for thread in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if _stat(f"/proc/{pid}/task/{thread}/stat")[0] in b"RD":
                return True
    return False
