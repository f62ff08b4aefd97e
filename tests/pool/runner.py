"""Runs tasks to the last, whatever fails, and keeps the folder of each that has failed."""

import itertools
import json
import os
import resource
import shutil
import subprocess
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psutil

from .admission import Admission
from .meter import Account, Meter
from .task import ROOT, Place, Task, Usage

TICK_S = 0.1
"""At most one test starts in each, so that their imports don't all fall together."""
SAMPLE_S = 0.5
CROWDED_PERCENT = 90
LONGEST_TEST_TASK_S = 3600
LARGEST_CORE_DUMP = 2 << 30
LINES_SHOWN = 300


@dataclass
class Run:
    process: subprocess.Popen[bytes]
    folder: Path
    cores: list[int]
    account: Account
    began: float


class Runner:
    def __init__(self, admission: Admission, folder: Path) -> None:
        self.failures: list[str] = []
        self.measured: dict[str, Usage] = {}
        """By the names of the records."""
        self.seen: set[str] = set()
        self._admission, self._folder = admission, folder
        self._waiting: list[Task] = []
        self._running: dict[Task, Run] = {}
        self._meter, self._numbers, self._began = Meter(), itertools.count(), time.monotonic()

    def run(self, tasks: list[Task]) -> None:
        allow_core_dumps()
        self._waiting += tasks
        sampled, busy_percent = 0.0, 0.0
        try:
            while self._waiting or self._running:
                if time.monotonic() - sampled > SAMPLE_S:
                    sampled = time.monotonic()
                    self._meter.sample([run.account for run in self._running.values()])
                    busy_percent += (self._busy_percent() - busy_percent) / 4
                    self._keep_core_dump()
                for task, run in list(self._running.items()):
                    if task.place is not Place.BUILD and time.monotonic() - run.began > LONGEST_TEST_TASK_S:
                        self._meter.kill(run.account)
                    if run.process.poll() is not None:
                        self._finish(task, self._running.pop(task))
                held = {task: run.cores for task, run in self._running.items()}
                if admitted := self._admission.next(self._waiting, held, busy_percent > CROWDED_PERCENT):
                    self._start(*admitted)
                time.sleep(TICK_S)
        finally:
            self._meter.kill()

    def _busy_percent(self) -> float:
        """Stolen time counts as busy. The cores of the tests that have their own don't count."""
        shared = [run.cores for task, run in self._running.items() if task.place is Place.SHARED]
        cores, percents = set().union(*shared), psutil.cpu_percent(percpu=True)
        return float(sum(percents[core] for core in cores) / max(1, len(cores)))

    def _start(self, task: Task, cores: list[int]) -> None:
        self._waiting.remove(task)
        folder = self._folder / str(next(self._numbers))
        folder.mkdir()
        command = ["taskset", "--cpu-list", ",".join(map(str, cores)), *task.command]
        if task.tests:
            (folder / "batch.json").write_text(json.dumps(task.tests))
            command += ["--basetemp", str(folder / "tmp")]
        with open(folder / "log", "wb") as log:
            process = subprocess.Popen(
                command,
                cwd=ROOT,
                env=os.environ | task.environment | {"TASK_DIR": str(folder)},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        self._running[task] = Run(process, folder, cores, self._meter.follow(process.pid), time.monotonic())

    def _finish(self, task: Task, run: Run) -> None:
        usage = run.account.usage(run.began, time.monotonic())
        self._waiting += task.then(run.folder)
        failures = self._read_results(task, run) if task.tests else []
        if not task.tests and task.place is not Place.BUILD:
            self.seen.add(task.name)
            self.measured |= {} if run.process.returncode else {task.name: usage}
        if run.process.returncode and not failures:
            failures = [f"{task.name} exited with {run.process.returncode}"]

        minutes, seconds = divmod(round(time.monotonic() - self._began), 60)
        figures = f"{usage.seconds:4.0f} s {usage.cores:4.1f} cores {task.place.name.lower():9}"
        print(f"{minutes:2}:{seconds:02} {'FAILED' if failures else 'ok':6} {figures} {task.name}", flush=True)
        if failures:
            lines = (run.folder / "log").read_text(errors="replace").splitlines()
            print(*(f"    {line}" for line in lines[-LINES_SHOWN:]), sep="\n", flush=True)
            self.failures += [f"{failure} (see {run.folder})" for failure in failures]
        else:
            shutil.rmtree(run.folder, ignore_errors=True)

    def _read_results(self, task: Task, run: Run) -> list[str]:
        """Returns the batch's failures, and notes what its other tests have used."""
        file, phases = run.folder / "results.jsonl", defaultdict[str, list[dict[str, Any]]](list)
        for result in map(json.loads, file.read_text().splitlines() if file.exists() else ()):
            phases[result["test"]].append(result)
        failures = []
        for test in task.tests:
            results, key = phases[test], task.label + test
            self.seen.add(key)
            if any(result["failed"] for result in results):
                failures.append(key)
            elif not results or results[-1]["phase"] != "teardown":
                failures.append(f"{key} has no result")
            else:
                self.measured[key] = run.account.usage(results[0]["at"] - results[0]["seconds"], results[-1]["at"])
        return failures

    def _keep_core_dump(self) -> None:
        """The kernel writes it where the process runs, and most run in the checkout."""
        for dump in [*ROOT.glob("core"), *ROOT.glob("core.[0-9]*")]:
            if time.time() - dump.stat().st_mtime > 2:
                kept = shutil.move(dump, self._folder / f"core.{next(self._numbers)}")
                print(f"A process has crashed, and its core dump is {kept}", flush=True)


def allow_core_dumps() -> None:
    """They leave out shared memory, which is mostly gradients."""
    most = resource.getrlimit(resource.RLIMIT_CORE)[1]
    size = LARGEST_CORE_DUMP if most == resource.RLIM_INFINITY else min(most, LARGEST_CORE_DUMP)
    resource.setrlimit(resource.RLIMIT_CORE, (size, most))
    Path("/proc/self/coredump_filter").write_text("0x11")
