"""Runs a job of the real size on one machine: 400 tensors, 5.26 GB a step and 15.8 GB of state.

    PYTHONPATH=benchmarks .venv/bin/python -m full_size out/full-size [--scale 0.01] [--disk-gb 40]

One worker is killed and joins again. Then every process is killed, and the job is run again to its end. Every
element of the state is checked by each worker at its first step and at its end, and once more in an export.
It exits with 0 if all of that was right, and stops by itself if the machine runs short of memory or disk.
"""

import argparse
import json
import os
import signal
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np

from soak.sample import descendants

from . import model
from .machine import GB, Guard, Stopped, data_folder

INSTEP = Path(sys.executable).with_name("instep")
LOOK_EVERY_S = 0.2
STATUS_EVERY_S = 3
LONGEST_WAIT_S = 600
#: One worker is killed once this step has a receipt.
KILL_WORKER_AFTER = 2


class Run:
    """The job's processes, and what its workers have recorded."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.out: Path = options.out
        self.scale: float = options.scale
        self.workers: int = options.workers
        self.data: Path = options.data
        self.events_file = self.out / "events.jsonl"
        self.events_file.write_text("")
        self.guard = Guard(self.out, self.data, options.memory_gb * GB)
        self.process: subprocess.Popen[bytes] | None = None
        self.began = self.last_status = time.time()

    def say(self, text: str) -> None:
        print(f"{time.time() - self.began:6.1f} s  {text}", flush=True)

    def events(self, kind: str, since: float = 0) -> list[dict[str, Any]]:
        lines = self.events_file.read_text().split("\n")[:-1]
        return [event for event in map(json.loads, lines) if event["event"] == kind and event["time"] >= since]

    def start(self, *arguments: object) -> None:
        with (self.out / "instep.log").open("ab") as log:
            self.process = subprocess.Popen([INSTEP, *map(str, arguments)], stdout=log, stderr=log)

    def start_job(self, until: int) -> None:
        worker = [sys.executable, "-m", "full_size.worker", self.events_file, self.scale, until]
        self.start("run", "--workers", self.workers, "--dir", self.data / "job", "--", *worker)

    def kill_everything(self) -> None:
        pids = list(descendants(os.getpid()))
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        if self.process:
            self.process.wait()
        # Freeing their memory takes seconds, and the next run needs it.
        while any(map(is_running, pids)):
            time.sleep(LOOK_EVERY_S)

    def has_exited(self) -> bool:
        assert self.process
        if self.process.poll():
            raise Stopped(f"instep has exited with {self.process.returncode}")
        return self.process.returncode == 0

    def wait_for(self, what: str, is_done: Callable[[], object]) -> None:
        began = time.time()
        while not is_done():
            if self.has_exited() and not is_done():
                raise Stopped(f"the job ended before {what}")
            if time.time() - began > LONGEST_WAIT_S:
                raise Stopped(f"{LONGEST_WAIT_S} s have passed before {what}")
            self.guard.look()
            if time.time() - self.last_status >= STATUS_EVERY_S:
                self.log_status()
            time.sleep(LOOK_EVERY_S)
        self.say(f"{what}, after {time.time() - began:.1f} s")

    def log_status(self) -> None:
        self.last_status = time.time()
        with (self.out / "status.log").open("a") as log:
            usage = f"{self.guard.memory / GB:.1f} GB of memory, {self.guard.disk / GB:.1f} GB of disk"
            print(f"\n{self.last_status - self.began:.1f} s, {usage}", file=log, flush=True)
            with suppress(subprocess.TimeoutExpired):
                subprocess.run([INSTEP, "status", "--dir", self.data / "job"], stdout=log, stderr=log, timeout=1)

    def newest_receipt(self) -> int:
        return max((event["step"] for event in self.events("receipt")), default=0)


def is_running(pid: int) -> bool:
    with suppress(OSError):
        return "zombie" not in Path(f"/proc/{pid}/status").read_text() or len(os.listdir(f"/proc/{pid}/task")) > 1
    return False


def suffer_faults(run: Run) -> int:
    """Takes the job through both faults to its end, and returns its last step."""
    run.start_job(until=1 << 30)
    run.wait_for("the first receipt", run.newest_receipt)
    run.wait_for(f"the receipt of step {KILL_WORKER_AFTER}", lambda: run.newest_receipt() >= KILL_WORKER_AFTER)

    killed = time.time()
    os.kill(run.events("receipt")[-1]["pid"], signal.SIGKILL)
    run.say("killed one worker")

    def has_joined_again() -> bool:
        successors = {event["pid"] for event in run.events("started", killed)}
        return any(event["pid"] in successors and event["members"] == run.workers for event in run.events("receipt"))

    run.wait_for("its successor's first receipt", has_joined_again)

    run.kill_everything()
    killed, promised = time.time(), run.newest_receipt()
    run.say(f"killed everything, with receipts up to step {promised}")
    # One step may have been committed without a receipt.
    last_step = promised + 4
    run.start_job(until=last_step)
    run.wait_for("the first step on offer", lambda: run.events("offered", killed))
    if run.events("offered", killed)[0]["step"] <= promised:
        raise Stopped("a step that had a receipt was offered again")
    run.wait_for("the first new receipt", lambda: run.events("receipt", killed))
    run.wait_for(f"the end at step {last_step}", run.has_exited)
    return last_step


def check_export(run: Run, step: int) -> None:
    file = run.data / "model.safetensors"
    run.start("export", "--dir", run.data / "job", "--out", file)
    run.wait_for("the export", run.has_exited)
    contents = np.memmap(file, np.uint8, "r")
    body = 8 + int.from_bytes(contents[:8].tobytes(), "little")
    header = json.loads(contents[8:body].tobytes())

    def array_of(key: str) -> model.Array:
        start, end = header[key]["data_offsets"]
        return np.asarray(contents[body + start : body + end]).view(np.float32)

    wrong, compared = model.wrong_elements(array_of, run.scale, step)
    run.say(f"the export of step {step}: {wrong} of {compared} elements are wrong")
    if wrong:
        raise Stopped("the export is wrong")


def check_workers(run: Run, last_step: int) -> None:
    checks = run.events("checked")
    for check in checks:
        run.say(
            f"worker {check['pid']}, step {check['step']}: {check['wrong']} of {check['compared']} elements are wrong"
        )
    if any(check["wrong"] for check in checks):
        raise Stopped("a worker's state was wrong")
    endings = [(event["step"], event["outcome"]) for event in run.events("ended")]
    if endings != [(last_step, "finished")] * run.workers:
        raise Stopped(f"the workers ended with {endings}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("out", type=Path, help="a new folder for the logs")
    parser.add_argument("--data", type=Path, help="a new folder for the job's data, removed at the end (OUT/data)")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the size of every tensor")
    parser.add_argument("--workers", type=int, default=2, help="each takes 21 GB of memory, and their host up to 55")
    parser.add_argument("--memory-gb", type=float, default=float("inf"), help="stop if the job uses more")
    parser.add_argument("--disk-gb", type=float, help="give the job a file system of this size, which needs root")
    options = parser.parse_args()
    options.out = options.out.resolve()
    options.data = (options.data or options.out / "data").resolve()
    options.out.mkdir(parents=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)

    run = Run(options)
    step_bytes = 4 * sum(model.sizes(run.scale).values())
    run.say(
        f"{len(model.sizes(run.scale))} tensors, {step_bytes / GB:.2f} GB a step, {3 * step_bytes / GB:.2f} GB of state"
    )
    with data_folder(run.data, options.disk_gb and options.disk_gb * GB):
        try:
            last_step = suffer_faults(run)
            check_workers(run, last_step)
            check_export(run, last_step)
            run.say("passed")
            return 0
        except Stopped as reason:
            run.say(f"FAILED: {reason}")
            return 1
        except KeyboardInterrupt:
            run.say("interrupted")
            return 130
        finally:
            run.kill_everything()
            guard = run.guard
            run.say(f"at most {guard.peak_memory / GB:.1f} GB of memory and {guard.peak_disk / GB:.1f} GB of disk")
            run.say(f"the machine's load: {statistics.mean(guard.loads or [0]):.0f} on {os.cpu_count()} cores")


if __name__ == "__main__":
    sys.exit(main())
