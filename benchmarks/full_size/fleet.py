"""Hosts with a coordinator, TLS and a store. One is lost with its disk, a new one joins, and then all are killed."""

import shutil
import socket
import statistics
import time
from itertools import pairwise

from .machine import GB, Stopped
from .run import Run, check_export, check_workers, resume

STEPS = 30
#: The host is lost once this step has been applied.
LOSE_HOST_AFTER = 10
#: The job takes so many steps without it, and as many with the new host.
STEPS_BETWEEN_FAULTS = 3
FOR_EVER = 1 << 30


class Fleet:
    def __init__(self, run: Run) -> None:
        with socket.create_server(("127.0.0.1", 0)) as probe:
            self.address = f"127.0.0.1:{probe.getsockname()[1]}"
        self.run, self.store = run, f"file://{run.data}/store"
        self.names = [f"host-{index}" for index in range(run.options.hosts)]
        run.job = ["--join", self.address]
        (run.data / "store").mkdir()

    def start_coordinator(self) -> None:
        options = self.run.options
        saving = ["--save-every", options.save_every] if options.save_every else ["--save", options.save]
        flags = ["--dir", self.run.data / "coordinator", "--store", self.store, *saving]
        self.run.start("coordinator", "coordinator", "--listen", self.address, *flags)

    def start_host(self, name: str, until: int) -> None:
        options = self.run.options
        budgets = ["--memory", int(options.host_memory_gb * GB), "--disk", int(options.host_disk_gb * GB)]
        self.run.start_host(name, until, *self.run.job, "--name", name, *budgets)

    def start(self, until: int) -> None:
        self.start_coordinator()
        for name in self.names:
            self.start_host(name, until)

    def own_steps(self, name: str) -> list[int]:
        """The steps that this host has taken part in."""
        return [it["step"] for it in self.run.events("applied") if it["host"] == name and not it["replayed"]]

    def wait_for_step(self, name: str, step: int) -> None:
        self.run.wait_for(f"step {step} on {name}", lambda: max(self.own_steps(name), default=0) >= step)


def suffer_faults(run: Run) -> None:
    fleet = Fleet(run)
    survivor, lost, joiner = fleet.names[0], fleet.names[-1], "joiner"
    fleet.start(FOR_EVER)
    run.start("init", "init", *run.job)
    fleet.wait_for_step(lost, 1)
    fleet.wait_for_step(lost, max(LOSE_HOST_AFTER, min(fleet.own_steps(lost)) + 5))
    # In the middle of a step's compute.
    time.sleep(run.options.compute_s / 2)

    calm = fleet.own_steps(lost)
    run.kill([lost])
    shutil.rmtree(run.data / lost)
    run.say(f"killed {lost}, and removed its disk")
    fleet.wait_for_step(survivor, max(calm) + STEPS_BETWEEN_FAULTS)

    fleet.names[-1] = joiner
    fleet.start_host(joiner, FOR_EVER)
    run.wait_for("the joiner's first step", lambda: fleet.own_steps(joiner))
    joined = min(fleet.own_steps(joiner))
    fleet.wait_for_step(joiner, joined + STEPS_BETWEEN_FAULTS)
    run.wait_for("the joiner's first receipt", lambda: run.newest_receipt() >= joined)
    report_pace(run, survivor, calm=range(min(calm) + 2, max(calm)))
    run.say(f"of step {joined}, {run.events('checked')[-1]['seconds']:.1f} s are the joiner's check of its elements")

    last_step = resume(run, fleet.start, at_least=STEPS)
    check_workers(run, last_step, run.options.hosts * run.options.workers)
    check_export(run, last_step, "--store", fleet.store)
    check_budgets(run)


def report_pace(run: Run, host: str, calm: range) -> None:
    """A step lasts from its first offer to that of the next. The rest of it is the runtime's."""
    offers = {it["step"]: it["time"] for it in reversed(run.events("offered")) if it["host"] == host}
    seconds = {step: offers[after] - offers[step] for step, after in pairwise(sorted(offers))}
    run.say("steps on the survivor, s: " + " ".join(f"{step}:{length:.1f}" for step, length in seconds.items()))

    def median(kind: str) -> float:
        return float(statistics.median(it["seconds"] for it in run.events(kind) if it["step"] in calm))

    step, compute, apply = statistics.median(seconds[step] for step in calm), median("computed"), median("applied")
    ratio = step / (compute + apply)
    run.say(f"a calm step takes {step:.2f} s: {ratio:.2f} times compute ({compute:.2f} s) and apply ({apply:.2f} s)")
    mean = statistics.mean(seconds[step] for step in calm)
    run.say(f"the mean of those steps is {mean:.2f} s: {mean / (compute + apply):.2f} times")


def check_budgets(run: Run) -> None:
    guard, options = run.guard, run.options
    peaks = [
        (guard.peak_buffers, options.host_memory_gb, "--memory"),
        (guard.peak_folders, options.host_disk_gb, "--disk"),
    ]
    for used, budget, flag in peaks:
        run.say(f"{flag} is {budget:.3f} GB; used: " + ", ".join(f"{name} {it / GB:.3f}" for name, it in used.items()))
    run.say(f"an agent's private memory: at most {guard.peak_of_an_agent / GB:.2f} GB")
    if any(max(used.values()) > budget * GB for used, budget, _ in peaks):
        raise Stopped("a host has used more than its budget")
