"""One run of one runtime on one workload, from nothing running to nothing running."""

import contextlib
import heapq
import json
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from peers import history, processes
from peers.fleet import Fleet
from peers.runtimes import INSTEP, Runtime
from peers.workload import Workload

START_LIMIT_S = 240
WARM_UP_STEPS = 3  # a peer's clock starts after these: DDP regroups its buckets, MPI connects


class Failed(Exception):
    """The run gave no figure. The table shows the reason in its place."""


class Guard:
    """Ends a run that would take the machine's memory, or that never gets going."""

    def __init__(self, limit_gib: float) -> None:
        self.began, self.before_gib = time.monotonic(), processes.available_gib()
        self.limit_gib, self.peak_gib = min(limit_gib, 0.9 * self.before_gib), 0.0

    def wait(self, seconds: float, limit_s: float = float("inf")) -> None:
        time.sleep(max(0.0, min(seconds, 0.1)))
        self.peak_gib = max(self.peak_gib, self.before_gib - processes.available_gib())
        if self.peak_gib > self.limit_gib:
            raise Failed(f"needs over {self.limit_gib:.0f} GiB")
        if time.monotonic() - self.began > limit_s:
            raise Failed(f"no result in {limit_s:.0f} s")


def run(runtime: Runtime, tuning: dict[str, Any], workload: Workload, out: Path, limit_gib: float) -> dict[str, Any]:
    out.mkdir(parents=True)
    figures: dict[str, Any] = {}
    guard, others_s = Guard(limit_gib), processes.others_cpu_s()
    # In memory, so that no peer waits for a disk. instep does: saving is part of what it promises.
    with tempfile.TemporaryDirectory(prefix="peers-", dir="/dev/shm") as scratch:
        try:
            if runtime.fleet is None:
                figures |= drill(workload, tuning, out, guard)
            else:
                (Path(scratch) / "workload.toml").write_text(workload.text)
                figures |= drive(runtime.fleet(workload, tuning, Path(scratch), out / "log"), guard)
        except Failed as failure:
            figures["failed"] = str(failure)
        finally:
            processes.end_all()
    wall_s = time.monotonic() - guard.began
    figures["other_load_cores"] = round(max(0.0, processes.others_cpu_s() - others_s) / wall_s, 1)
    return figures | {"peak_gib": round(guard.peak_gib, 1), "wall_s": round(wall_s, 1)}


def drill(workload: Workload, tuning: dict[str, Any], out: Path, guard: Guard) -> dict[str, Any]:
    if size := tuning.get("workers_per_host"):
        workload = workload.with_keys(hosts=workload.workers // size, workers_per_host=size)
    (out / "workload.toml").write_text(workload.text)
    command = [str(INSTEP), "drill", str(out / "workload.toml"), "--out", str(out / "drill")]
    with (out / "log").open("wb") as log:
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    try:
        while process.poll() is None:
            guard.wait(1, limit_s=workload.duration_s + START_LIMIT_S)
    finally:
        # It gets the chance to take down what isn't a process, such as network namespaces.
        process.send_signal(signal.SIGINT)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(10)
    path = out / "drill" / "report.json"
    report = json.loads(path.read_text()) if path.exists() else None
    if report is None or (process.returncode != 0 and not report["violations"]):
        raise Failed(f"the drill exited with {process.returncode}")
    figures = {key: report[key] for key in ("steps_per_s", "goodput", "violations")}
    return figures | {"stalls_ms": [stall["stall_ms"] for stall in report["stalls"]]}


def drive(fleet: Fleet, guard: Guard) -> dict[str, Any]:
    workload = fleet.workload
    fleet.start()
    start = warm_up(fleet, guard)
    applied, exited_at = follow_schedule(fleet, start, guard)
    processes.end_all()
    receipts = [r for path in fleet.folder.glob("*.steps") for r in history.read(path)]
    figures = history.score(receipts, workload, start)
    if not workload.faults and (exited_at is not None or not figures["steps"]):
        raise Failed("no step in the time allowed" if exited_at is None else "the job exited")
    started_s = round(start - guard.began, 1)
    return figures | {"faults": applied, "exited_at_s": exited_at, "started_s": started_s}


def warm_up(fleet: Fleet, guard: Guard) -> float:
    """Returns the time of the commit that starts the clock. By then every worker takes part."""
    while True:
        guard.wait(1, limit_s=START_LIMIT_S)
        if any(process.poll() is not None for process in fleet.essential):
            raise Failed("the job exited at its start")
        for path in sorted(fleet.folder.glob("*.steps"), key=lambda p: p.stat().st_mtime)[-1:]:
            full = [r for r in history.read(path) if r.members == fleet.workload.workers]
            if len(full) >= WARM_UP_STEPS:
                return full[-1].at


def follow_schedule(fleet: Fleet, start: float, guard: Guard) -> tuple[list[dict[str, Any]], float | None]:
    """Returns the faults as they were really applied, and when the job exited, if it did."""
    duration_s = fleet.workload.duration_s
    waiting = sorted((f for f in fleet.workload.faults if f.at_s < duration_s), key=lambda f: f.at_s)
    undoings: list[tuple[float, int, Callable[[], None]]] = []
    applied: list[dict[str, Any]] = []
    while (now := time.monotonic() - start) < duration_s:
        if any(process.poll() is not None for process in fleet.essential):
            return applied, round(now, 1)
        if undoings and undoings[0][0] <= now:
            heapq.heappop(undoings)[2]()
        elif waiting and waiting[0].at_s <= now and (undo := fleet.inflict(waiting[0])):
            fault = waiting.pop(0)
            heapq.heappush(undoings, (now + fault.back_after_s, len(applied), undo))
            applied.append({"do": fault.do, "target": fault.target, "at_s": round(now, 2)})
        else:
            guard.wait(0.02 if waiting or undoings else 1)
    if waiting:
        raise Failed(f"no target for `{waiting[0].do}`")
    return applied, None
