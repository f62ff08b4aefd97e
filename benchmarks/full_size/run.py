"""The job's processes, what its workers have recorded, and the checks of their results."""

import argparse
import json
import os
import secrets
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np

from soak.sample import descendants

from . import model
from .machine import GB, Guard, Stopped

INSTEP = Path(sys.executable).with_name("instep")
LOOK_EVERY_S = 0.2
STATUS_EVERY_S = 3
LONGEST_WAIT_S = 600


class Run:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.out: Path = options.out
        self.data: Path = options.data
        self.events_file = self.out / "events.jsonl"
        self.events_file.write_text("")
        self.guard = Guard(self.out, self.data, options.memory_gb * GB)
        #: With a token, hosts talk over TLS.
        self.environment = os.environ | ({"INSTEP_TOKEN": secrets.token_hex(16)} if options.hosts else {})
        #: By the names of their logs.
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        #: The flags by which `instep status` finds the job.
        self.job: list[object] = []
        self.began = self.last_status = time.time()

    def say(self, text: str) -> None:
        print(f"{time.time() - self.began:6.1f} s  {text}", flush=True)

    def events(self, kind: str, since: float = 0) -> list[dict[str, Any]]:
        lines = self.events_file.read_text().split("\n")[:-1]
        return [event for event in map(json.loads, lines) if event["event"] == kind and event["time"] >= since]

    def start(self, name: str, *arguments: object) -> None:
        with (self.out / f"{name}.log").open("ab") as log:
            command = list(map(str, [INSTEP, *arguments]))
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log, env=self.environment)

    def start_host(self, name: str, until: int, *flags: object) -> None:
        options = self.options
        worker = [sys.executable, "-m", "full_size.worker", self.events_file, name, options.scale, options.compute_s]
        self.start(name, "run", "--workers", options.workers, "--dir", self.data / name, *flags, "--", *worker, until)
        self.guard.hosts[name] = self.processes[name].pid

    def kill(self, names: Iterable[str]) -> None:
        """Sends SIGKILL to these processes and to all that they have started."""
        processes = [self.processes.pop(name) for name in list(names)]
        pids = [pid for it in processes if it.poll() is None for pid in [it.pid, *descendants(it.pid)]]
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        for process in processes:
            process.wait()
        # Freeing their memory takes seconds, and the next run needs it.
        while any(map(is_running, pids)):
            time.sleep(LOOK_EVERY_S)

    def has_exited(self) -> bool:
        """Whether all processes but a coordinator have exited."""
        for name, process in self.processes.items():
            if process.poll():
                raise Stopped(f"{name} has exited with {process.returncode}")
        return all(process.returncode == 0 for name, process in self.processes.items() if name != "coordinator")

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
            print(self.guard.describe_hosts(), file=log, flush=True)
            with suppress(subprocess.TimeoutExpired):
                command = list(map(str, [INSTEP, "status", *self.job]))
                subprocess.run(command, stdout=log, stderr=log, env=self.environment, timeout=1)

    def newest_receipt(self) -> int:
        return max((event["step"] for event in self.events("receipt")), default=0)


def is_running(pid: int) -> bool:
    with suppress(OSError):
        return "zombie" not in Path(f"/proc/{pid}/status").read_text() or len(os.listdir(f"/proc/{pid}/task")) > 1
    return False


def resume(run: Run, start: Callable[[int], None], at_least: int) -> int:
    """Kills every process, and has `start` run the job again until a given step. Returns that step at the end."""
    run.kill(run.processes)
    killed, promised = time.time(), run.newest_receipt()
    run.say(f"killed everything, with receipts up to step {promised}")
    # Steps may have been committed without a receipt.
    last_step = max(at_least, max(event["step"] for event in run.events("offered")) + 3)
    start(last_step)
    run.wait_for("the first step on offer", lambda: run.events("offered", killed))
    if run.events("offered", killed)[0]["step"] <= promised:
        raise Stopped("a step that had a receipt was offered again")
    run.wait_for("the first new receipt", lambda: run.events("receipt", killed))
    run.wait_for(f"the end at step {last_step}", run.has_exited)
    return last_step


def check_export(run: Run, step: int, *source: object) -> None:
    file = (run.options.export or run.data) / "model.safetensors"
    run.start("export", "export", *source, "--out", file)
    run.wait_for("the export", run.has_exited)
    contents = np.memmap(file, np.uint8, "r")
    file.unlink()
    body = 8 + int.from_bytes(contents[:8].tobytes(), "little")
    header = json.loads(contents[8:body].tobytes())

    def array_of(key: str) -> model.Array:
        start, end = header[key]["data_offsets"]
        return np.asarray(contents[body + start : body + end]).view(np.float32)

    wrong, compared = model.wrong_elements(array_of, run.options.scale, step)
    run.say(f"the export of step {step}: {wrong} of {compared} elements are wrong")
    if wrong:
        raise Stopped("the export is wrong")


def check_workers(run: Run, last_step: int, workers: int) -> None:
    checks = run.events("checked")
    wrong, compared = (sum(check[field] for check in checks) for field in ("wrong", "compared"))
    run.say(
        f"workers' states after steps {[check['step'] for check in checks]}: {wrong} of {compared} elements are wrong"
    )
    if wrong:
        raise Stopped("a worker's state was wrong")
    endings = [(event["step"], event["outcome"]) for event in run.events("ended")]
    if endings != [(last_step, "finished")] * workers:
        raise Stopped(f"the workers ended with {endings}")
