"""Scripted faults: a worker that can be held between two steps, and the checks that follow each fault.

The workers are those of `chronicle`. Every wait for progress also checks all that they have recorded so far, so a step
that is redone, skipped or begun from a wrong state fails the test wherever it happens.
"""

import contextlib
import json
import os
import re
import shutil
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import numpy as np

import chronicle
import instep
from harness import Process, wait_until

# How many new steps count as progress.
PROGRESS = 10


def worker(stuck=False, waits=0, extra=None, **options):
    """`stuck`: it never finishes a step. It also submits and waits for `waits` small tensors, and submits `extra`."""

    def on_step(step):
        while stuck or step.number > _last_allowed_step():
            time.sleep(0.02)
        if extra:
            step.submit(extra, 1.0)
        with contextlib.suppress(instep.Refused):
            for number in range(waits):
                step.submit(f"t{number}", np.ones(2)).wait()

    chronicle.train(on_step=on_step, **{"size": 4, "compute_s": 0.03} | options)


def _hold_file(directory: Path, host_pid: int) -> Path:
    """It is named for the host's process, so a host that is restarted is not held."""
    return directory / f"hold-{host_pid}"


def _last_allowed_step() -> int:
    try:
        return int(_hold_file(Path(os.environ["HARNESS_DIR"]), os.getppid()).read_text())
    except FileNotFoundError:
        return sys.maxsize


# Starting machines


def with_store(cluster) -> dict:
    """Options for a job with a store, whose leader on another ledger is taken for lost after a second."""
    return {"store": cluster.store(), "takeover_wait": 1}


def start_host(cluster, workers=1, args=None, **options) -> Process:
    """A host with the default number of restarts."""
    return cluster.host(worker, workers, args, **{"restarts": None} | options)


def start_hosts(cluster, count: int, workers=1, args=None, **options) -> list[Process]:
    return [start_host(cluster, workers, args, **options) for _ in range(count)]


def start_alone(cluster, workers=1, args=None, **options) -> Process:
    """A job on one machine, even if the cluster has a coordinator."""
    return start_host(cluster, workers, args, join=None, listen=None, **options)


def await_workers(cluster, hosts: list[Process], workers: int | None = None) -> None:
    """Waits until their workers are asking to join, which nothing shows while there is no coordinator."""
    count = workers or len(hosts)
    wait_until(
        lambda: len(events_of(cluster, "started", hosts)) >= count - sum(not host.running for host in hosts),
        "workers to start",
    )
    time.sleep(1)


# Disks


def lose(*machines: Process) -> None:
    for machine in machines:
        shutil.rmtree(machine.dir)


def back_up(*directories: Path) -> None:
    for directory in directories:
        copy_at_one_moment(directory, directory.with_suffix(".backup"))


def copy_at_one_moment(directory: Path, copy: Path) -> Path:
    """Begins again if a file has changed meanwhile. Even a job that is held still saves a hash and deletes old data."""

    def copy_file(source, target):
        with contextlib.suppress(FileNotFoundError):
            if os.path.isfile(source):
                shutil.copy2(source, target)

    def try_once() -> bool:
        before = files_in(directory)
        shutil.copytree(directory, copy, copy_function=copy_file)
        is_unchanged = files_in(directory) == before
        if not is_unchanged:
            shutil.rmtree(copy)
        return is_unchanged

    wait_until(try_once, f"{directory.name} to stay as it is while it is copied")
    return copy


def restore(*directories: Path) -> None:
    for directory in directories:
        shutil.rmtree(directory)
        directory.with_suffix(".backup").rename(directory)


class FileVersion(NamedTuple):
    size: int
    changed_ns: int


def files_in(directory: Path) -> dict[Path, FileVersion]:
    found = {}
    for path in directory.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            if path.is_file():
                stat = path.stat()
                found[path] = FileVersion(stat.st_size, stat.st_mtime_ns)
    return found


def largest_file_in(directory: Path) -> Path:
    """A running job may rename or delete other files meanwhile."""
    files = files_in(directory)
    return max(files, key=lambda path: files[path].size)


# What the workers recorded


def events_of(cluster, kind: str, hosts: list[Process] | None = None) -> list:
    """The events of every host, or those of these hosts since they were last started."""
    if hosts is None:
        return cluster.events(kind)
    starts = {host.name: host.started_at for host in hosts}
    return [event for event in cluster.events(kind) if event.host in starts and event.time > starts[event.host]]


def newest(cluster, hosts: list[Process] | None = None) -> int:
    """The newest step that has a receipt."""
    return max((receipt.step for receipt in events_of(cluster, "receipt", hosts)), default=0)


def forget_history(cluster) -> None:
    """For the steps of another job, and those that an operator has given up."""
    cluster.events("receipt")
    cluster.forget(lambda _: True)


# Pacing


def within(seconds: float, condition: Callable[[], object]) -> bool:
    """Whether the condition comes true in time."""
    deadline = time.monotonic() + seconds
    wait_until(lambda: condition() or time.monotonic() > deadline, "the time to pass", timeout=float("inf"))
    return bool(condition())


def hold(cluster, hosts: list[Process], step: int) -> None:
    """Keeps their workers computing the step after this one, so that a fault can fall between two steps."""
    for host in hosts:
        (cluster.dir / "hold").write_text(str(step))
        (cluster.dir / "hold").rename(_hold_file(cluster.dir, host.pid))


def release(cluster, hosts: list[Process]) -> None:
    hold(cluster, hosts, sys.maxsize)


def advance(cluster, hosts: list[Process], steps: int) -> int:
    """Runs at least this many more steps, and holds the job after one in which every host took part. Returns it."""
    for _ in range(20):
        goal = newest(cluster) + steps
        hold(cluster, hosts, goal)
        wait_until(lambda goal=goal: newest(cluster, hosts) >= goal, f"step {goal}")
        if within(1, lambda goal=goal: all(newest(cluster, [host]) == goal for host in hosts)):
            return goal
    raise AssertionError("the hosts never all took part in one step")


def warm_up(cluster, hosts: list[Process], steps: int = 20) -> None:
    """Like `advance`, but the job runs on."""
    advance(cluster, hosts, steps)
    release(cluster, hosts)


# Checks


def goes_on(cluster, seconds: float, hosts: list[Process] | None = None) -> bool:
    """Whether the job makes progress in time, on these hosts if any are given. Either way, its record must be right."""
    goal = newest(cluster) + PROGRESS
    within(seconds, lambda: newest(cluster, hosts) >= goal or not any(host.running for host in hosts or cluster.hosts))
    progressed = newest(cluster, hosts) >= goal
    chronicle.check_so_far(cluster)
    return progressed


def assert_goes_on(cluster, seconds: float = 45, hosts: list[Process] | None = None) -> None:
    assert goes_on(cluster, seconds, hosts), f"no progress; the job waits for {cluster.status().get('waiting_for')}"


def assert_waits_for(cluster, reason: str) -> dict:
    """Waits for a status whose `waiting_for` matches this pattern."""
    return cluster.wait_status(lambda status: re.search(reason, status["waiting_for"] or ""), f"a wait for {reason!r}")


def give_up_hosts(cluster, needed: int, last: int) -> None:
    """The job must wait for so many more of its last hosts, and lose no step when an operator gives them up."""
    assert_waits_for(cluster, f"^{needed} more of the last {last} hosts")
    report = cluster.operate("recover", "--accept-data-loss")
    assert re.match(r"The job goes on after step \d+, the newest that is known to be committed", report), report


def assert_resumes_from_the_store_alone(cluster, store: str, args=None) -> None:
    """Loses every machine. The job must go on with a new coordinator and a new host."""
    chronicle.kill(*cluster.coordinators, *cluster.hosts)
    cluster.coordinator(store=store, takeover_wait=1)
    assert_goes_on(cluster, hosts=[start_host(cluster, args=args)])


def assert_says_why(cluster, *machines: Process, about: str = "") -> None:
    """A machine that waits or refuses must give a reason, in its log or in its status."""
    reasons = []
    for machine in machines:
        lines = machine.output_since_start().strip().splitlines()
        reasons += [line for line in lines if re.search("warn|error|mismatch|wait", line, re.IGNORECASE)]
        if not machine.running and machine.wait() != 0:
            reasons += lines[-1:]
        if machine in cluster.coordinators:
            reasons.append(cluster.status().get("waiting_for"))
        elif "--join" not in machine.command:
            status = cluster.command("status", "--dir", machine.dir, "--json")
            reasons.append(json.loads(status.stdout or "{}").get("waiting_for"))
    # The test's directory is named after the test, which must not pass for a reason.
    reasons = [reason.replace(str(cluster.dir), "").lower() for reason in reasons if reason]
    assert any(about in reason for reason in reasons), f"no reason that mentions {about!r} among {reasons}"
