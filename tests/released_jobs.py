"""The jobs in the folders of `data`, and their programs. `data/make_released_jobs.py` runs these on the releases.

The saved hashes depend on every line here that touches a state. So a program may change only under `if upgraded`, and
only as the changelog tells users to change theirs.
"""

import copy
import hashlib
import os
import time
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

import instep
from harness import log

FINISHED, COMMITTED = 8, 13
"""Each job finished at the first of these steps, was run again, and was killed with a log up to the second."""
WORKERS, BATCH = 2, 4
STORE = "s3://bucket/job"
"""A job remembers the URL of its store, and that of a directory would differ from test to test."""
ENVIRONMENT = {"ATEN_CPU_CAPABILITY": os.environ.get("ATEN_CPU_CAPABILITY", "default"), "MKL_CBWR": "COMPATIBLE"}
"""With these, PyTorch rounds alike on one maker's processors. Other kernels stand in for another maker's."""


def train(job, compute: Callable, until: int, hang: bool) -> None:
    log("joined")
    with job:
        for step in job.steps(until + 1 if hang else until):
            log("offered", step=step.number)
            compute(step)
            step.advance()
            if hang and job.applied == until:
                job.flush()
                log("saved")
                time.sleep(3600)


def shares(until: int):
    """For each step, the samples of each worker."""
    each = BATCH // WORKERS
    for first in range(0, until * BATCH, BATCH):
        yield [range(start, start + each) for start in range(first, first + BATCH, each)]


def digest(*values) -> str:
    return hashlib.sha256(b"".join(np.asarray(value).tobytes() for value in values)).hexdigest()


def arrays(until: int, hang: bool = False, upgraded: bool = True, factor: int = 3) -> None:
    """A state with a view, a list in two places, an array that `apply` replaces, and entries that it adds."""

    def build():
        weights, seen = np.arange(300), []
        state = {"w": weights, "head": weights[:7], "average": np.zeros(300), "seen": seen, "again": {"seen": seen}}

        def apply(update):
            state["w"][:] = (factor * state["w"] + update["w"]) % 1_000_003
            state["average"] = 0.5 * state["average"] + 0.5 * state["w"]
            state["seen"].append(int(state["head"].sum()))
            state["last"] = (len(state["seen"]), "steps", None, np.float32(state["average"][3]))

        return state, apply

    def gradient(state, samples):
        return sum((state["w"] + sample) % 1009 for sample in samples)

    def summary(state):
        return digest(state["w"], state["head"], state["average"], state["again"]["seen"], repr(state["last"]))

    state, apply = build()
    job = instep.join(state, apply, global_batch=BATCH)
    train(job, lambda step: step.submit("w", gradient(state, step.samples), "sum"), until, hang)
    plain, apply_plain = build()
    for step in shares(until):
        apply_plain({"w": sum(gradient(plain, samples) for samples in step)})
    log("result", state=summary(state), plain=summary(plain))


ZEROS, PHASES = np.zeros(3), [{"rate": np.full(3, 0.5), "betas": [0.9]}, {"rate": np.full(3, 0.25), "betas": [0.5]}]


def constants(until: int, hang: bool = False, upgraded: bool = True) -> None:
    """`apply` stores constants of the program: one from the first step on, and others only after the last snapshot."""
    stored = copy.deepcopy if upgraded else lambda constant: constant

    def build():
        state = {"w": np.ones(3), "recent": [], "phase": {"rate": np.ones(3)}}

        def apply(step):
            state["recent"] = [*state["recent"][-2:], stored(ZEROS)]
            if step > FINISHED and step % 2:
                state["phase"] = stored(PHASES[step // 2 % 2])
            state["w"] += step * state["phase"]["rate"] + sum(state["recent"])

        return state, apply

    state, apply = build()
    train(instep.join(state, lambda update: apply(update.step), global_batch=BATCH), id, until, hang)
    plain, apply_plain = build()
    for step in range(1, until + 1):
        apply_plain(step)
    log("result", state=digest(state["w"]), plain=digest(plain["w"]))


SUMS = np.zeros(3)


class Defaults:
    RATE = np.full(3, 0.5)


def changed_constants(until: int, hang: bool = False, upgraded: bool = True) -> None:
    """`apply` stores a constant beside copies of it, one of a class, and one that it changes by its own name."""
    stored = copy.deepcopy if upgraded else lambda constant: constant

    def build(sums):
        state = {"w": np.ones(3)}

        def apply(step):
            state.update(zeros=stored(ZEROS), fresh=ZEROS.copy(), rate=stored(Defaults.RATE))
            if step == 1:
                state["sums"] = stored(sums)
            (state["sums"] if upgraded else sums)[:] += state["w"]
            state["w"] += step * state["rate"] + state["sums"] / 8

        return state, apply

    plain, apply_plain = build(SUMS.copy())
    for step in range(1, until + 1):
        apply_plain(step)
    state, apply = build(SUMS)
    train(instep.join(state, lambda update: apply(update.step), global_batch=BATCH), id, until, hang)
    log("result", state=digest(state["w"]), plain=digest(plain["w"]))


def spoilt(until: int, hang: bool = False, upgraded: bool = True) -> None:
    """Its log has a step that 2a8d7e20 undid, and two that it left in the state although they were not finite."""
    odd = {10: [-np.inf, 1, 1, 1], 11: [1, np.nan, 1, 1], 12: [1, 1, np.nan, 1]}
    state = {"w": np.zeros(4)}

    def apply(update):
        state["w"] -= update["grad/w" if "grad/w" in update else "w"]

    def compute(step):
        step.submit("grad/w" if step.number == 12 else "w", np.array(odd.get(step.number, np.ones(4))))
        if step.number == 12:
            step.submit("accuracy by class", np.full(2, np.nan))

    train(instep.join(state, apply, global_batch=BATCH), compute, until, hang)
    plain = [np.inf, 1.0 - until, np.nan, 1.0 - until] if until > FINISHED else [-float(until)] * 4
    log("result", state=str(state["w"].tolist()), plain=str(plain))


def adamw(until: int, hang: bool = False, upgraded: bool = True) -> None:
    from released_torch import run, stock

    run(stock, until, hang, upgraded)


def inferred(until: int, hang: bool = False, upgraded: bool = True) -> None:
    from released_torch import hand_written, run

    run(hand_written, until, hang, upgraded)


def timed(until: int, hang: bool = False, upgraded: bool = True) -> None:
    from released_torch import run, wrapped_and_timed

    run(wrapped_and_timed, until, hang, upgraded)


class Job(NamedTuple):
    program: Callable
    is_fleet: bool = False
    has_store: bool = False
    has_etcd: bool = False
    needs_unchanged_run: bool = False
    uses_torch: bool = False


JOBS = {
    "one-machine": Job(arrays),
    "fleet": Job(arrays, is_fleet=True),
    "store": Job(arrays, is_fleet=True, has_store=True),
    "etcd": Job(arrays, is_fleet=True, has_etcd=True),
    "constants": Job(constants),
    "changed-constants": Job(changed_constants, needs_unchanged_run=True),
    "torch": Job(adamw, uses_torch=True),
    "torch-inferred": Job(inferred, uses_torch=True),
    "torch-timed": Job(timed, uses_torch=True),
}
JOBS_OF_FORMAT_5 = JOBS | {"spoilt": Job(spoilt)}
JOBS_OF_594FB2CB = {name: JOBS[name] for name in ("one-machine", "fleet", "store", "etcd", "torch-inferred")}
JOBS_OF_0_3 = {name: JOBS[name] for name in ("one-machine", "fleet", "store", "etcd")}


def start(cluster, job: Job, etcd: str | None = None, init: bool = False, **args) -> None:
    """Starts the whole job in the cluster's first directories, after killing any earlier run of it."""
    kill(cluster)
    cluster.coordinators.clear()
    cluster.hosts.clear()
    cluster.env |= ENVIRONMENT
    options = {"min_workers": WORKERS, "patience": 60, "store": STORE if job.has_store else None}
    if job.is_fleet:
        cluster.coordinator(init=init, etcd=etcd, **options)
        for _ in range(WORKERS):
            cluster.host(job.program, args=args)
    else:
        cluster.host(job.program, WORKERS, args, **options)


def kill(cluster) -> None:
    """All at once, so that no process has the time to save a snapshot."""
    for process in cluster.coordinators + cluster.hosts:
        process.pause_parent()
    for process in cluster.coordinators + cluster.hosts:
        process.kill()
