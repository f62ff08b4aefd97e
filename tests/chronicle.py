"""A training program that records all it is told, and the check of that record against promises 2 and 3.

Every worker adds a number that only it knows to its gradient, so a step that was computed twice has two results.
`apply` depends on the order of steps, and on every part of a state that is nested, holds scalars, and grows at the
first step. So one lost, repeated or swapped step changes every later digest.
"""

import hashlib
import os
import random
import time
from collections import defaultdict
from types import SimpleNamespace

import numpy as np

import instep
from harness import await_flag, first_to, flagged, host_name, local_rank, log, wait_until


def marks(samples) -> np.ndarray:
    """A 32-bit hash of each sample. Their sum tells one set of samples from another."""
    mixed = (np.asarray(samples, np.uint64) + np.uint64(1)) * np.uint64(0x9E3779B97F4A7C15)
    mixed = (mixed ^ (mixed >> np.uint64(29))) * np.uint64(0xBF58476D1CE4E5B9)
    return (mixed >> np.uint64(32)).astype(np.int64)


def initial(seed: int, size: int, ballast: int = 0) -> dict:
    return {
        "seed": seed,
        "model": {"w": np.arange(size, dtype=np.int64) * seed, "frozen": np.arange(ballast // 8) + seed},
        "optimizer": {"moments": {}, "count": 0, "groups": [{"rate": 1.0}]},
    }


def advance(state: dict, gradient: np.ndarray) -> None:
    w, optimizer = state["model"]["w"], state["optimizer"]
    moment = optimizer["moments"].setdefault("w", np.zeros_like(w))
    moment *= 3
    moment += gradient
    optimizer["count"] += 1
    optimizer["groups"][0]["rate"] *= 0.999
    w *= 5
    w += moment * int(optimizer["groups"][0]["rate"] * 1e6) + optimizer["count"]


def digest(state: dict, whole: bool = False) -> str:
    optimizer = state["optimizer"]
    hasher = hashlib.sha1(repr((state["seed"], optimizer["count"], optimizer["groups"])).encode())
    for array in [state["model"]["w"], *optimizer["moments"].values(), *[state["model"]["frozen"]] * whole]:
        hasher.update(array)
    return hasher.hexdigest()[:16]


def train(
    until=None, size=1000, ballast=0, compute_s=0.01, on_step=None, rate=1, advances=None, after_step=None, **options
):
    """`size` numbers change in each step, and `ballast` bytes never do. Options are those of `instep.join`.

    `on_step` is called with each step before anything is submitted. Any `rate` but 1 makes `apply` wrong. A step
    ends with `advance` if `advances(step)` is true, and otherwise with `commit`. `after_step` is then given the job.
    """
    state = initial(random.SystemRandom().getrandbits(31), size, ballast)
    secret, ramp = random.SystemRandom().getrandbits(31), np.arange(1, size + 1)
    digests = {}

    def apply(update):
        advance(state, update["w"] if rate == 1 else update["w"] * rate)
        facts = {"tally": update["tally"].tolist(), "digest": digest(state), "seed": state["seed"], "size": size}
        digests[update.step] = facts["digest"]
        log("applied", step=update.step, replayed=update.replayed, **facts)

    def on_commit(receipt):
        facts = {"digest": digest(state), "applied_digest": digests.get(job.applied)}
        _log_receipt(job, receipt, applied=job.applied, committed=job.committed, **facts)

    log("started")
    options |= {"on_commit": on_commit} if advances else {}
    try:
        with instep.join(state, apply, **({} if "global_batch" in options else {"batch": 3}) | options) as job:
            log("joined", worker=job.worker, step=job.applied)
            for step in job.steps(until=until):
                log("offered", worker=job.worker, step=step.number, digest=digest(state))
                if on_step:
                    on_step(step)
                time.sleep(0 if flagged("hurry") else compute_s)
                tally = np.array([len(step.samples), marks(list(step.samples)).sum(), secret])
                step.submit("w", ramp * tally.sum(), op="sum")
                step.submit("tally", tally, op="sum")
                verdict = step.advance() if advances and advances(step) else step.commit()
                if not verdict:
                    log("refused", worker=job.worker, step=step.number)
                    continue
                if not advances:
                    _log_receipt(job, verdict)
                _obey(job, state)
                if after_step:
                    after_step(job)
            facts = {"outcome": job.outcome, "committed": job.committed, "ballast": ballast}
            log("ended", worker=job.worker, step=job.applied, digest=digest(state, whole=True), **facts)
    except instep.Error as error:
        log("error", kind=type(error).__name__, message=str(error))
        raise


def _log_receipt(job, receipt, **facts) -> None:
    cursor = [receipt.cursor.next, [[owed.start, owed.stop] for owed in receipt.cursor.owed]]
    facts |= {"epoch": receipt.epoch, "members": len(receipt.members), "samples": list(receipt.samples)}
    log("receipt", worker=job.worker, step=receipt.step, cursor=cursor, **facts)


def _obey(job, state) -> None:
    """The flag `aside-host-0`, `drift-host-0` or `crash-host-0` is an order to the first worker of that host."""

    def ordered(what: str) -> bool:
        order = f"{what}-{host_name()}"
        if obeys := local_rank() == 0 and flagged(order) and first_to(f"{order}-taken"):
            log(what, worker=job.worker, step=job.applied)
        return obeys

    if ordered("aside"):
        with job.aside():
            await_flag("back")
    if ordered("drift"):
        state["model"]["frozen"][-1] ^= 1
    if ordered("crash"):
        os._exit(9)


def newest_receipt(cluster) -> int:
    return max((receipt.step for receipt in cluster.events("receipt")), default=0)


def step_on(cluster, steps: int = 5, **fields) -> None:
    """Waits for a receipt, with these values if any are given, that is this many steps past every earlier one."""
    goal = newest_receipt(cluster) + steps
    wait_until(
        lambda: any(receipt.step >= goal for receipt in cluster.events("receipt", **fields)),
        f"a receipt of step {goal} {fields or ''}",
    )


def start(cluster, hosts=3, workers=2, args=None, **options) -> None:
    """A job in which every worker has a part. Options are the coordinator's, unless the test has started its own."""
    if not cluster.coordinators:
        cluster.coordinator(**options)
    for _ in range(hosts):
        cluster.host(train, workers, args)
    step_on(cluster, members=hosts * workers)


def kill(*processes) -> None:
    """All at one moment, so that none of them sees another die."""
    for process in processes:
        process.pause_parent()
    for process in processes:
        process.pause()
    for process in processes:
        process.kill()


def restart(*processes) -> None:
    for process in processes:
        process.start()


def stop_and_check(cluster, *hosts, flags=()) -> dict:
    """Ends the job as an operator would, and checks its record. Returns the final state."""
    stopped = cluster.command("stop", "--join", cluster.addresses(), *flags)
    assert stopped.returncode == 0, stopped.stderr
    cluster.finish(*hosts)
    return check(cluster)


def check(cluster) -> dict:
    """Checks the record of a job that has ended, and returns the state that its committed results add up to."""
    states = replay(cluster.events("applied"))
    last, ended = max(states), cluster.events("ended")
    assert max(event.step for event in ended) == last >= newest_receipt(cluster), "the job ended before a receipt"
    # A worker that was told to leave before it had the job's state still has its own.
    for step, ballast, found in {(event.step, event.ballast, event.digest) for event in ended if event.step > 0}:
        assert found == digest(state_after(cluster, step, ballast), whole=True), f"a wrong state after step {step}"
    _check_steps(cluster, states)
    return state_after(cluster, last, ended[-1].ballast)


def check_so_far(cluster) -> None:
    """Checks the record of a job that may still be running."""
    # Effects are read before their causes, so that none is seen without its cause.
    events = {kind: cluster.events(kind) for kind in ("receipt", "offered", "applied", "started")}
    if events["receipt"]:
        _check_steps(SimpleNamespace(events=events.get), replay(events["applied"]))


def _check_steps(cluster, states: dict[int, str]) -> None:
    for event in cluster.events("offered"):
        assert event.digest == states[event.step - 1], f"a worker began a step from a wrong state: {event}"
    _check_resumption(cluster)
    _check_cursor(cluster)


def results(applied) -> list[list[int]]:
    """The one result of each step."""
    tallies = defaultdict(set)
    for event in applied:
        tallies[event.step].add(tuple(event.tally))
    assert sorted(tallies) == list(range(1, len(tallies) + 1)), "a step was skipped"
    assert not (twice := [step for step, found in tallies.items() if len(found) > 1]), f"steps {twice} were redone"
    return [list(*tallies[step]) for step in sorted(tallies)]


def replay(applied) -> dict[int, str]:
    """The digest after each step, by applying each result once and in order. Every worker must have had the same."""
    state = initial(applied[0].seed, applied[0].size)
    states = {0: digest(state)}
    for step, tally in enumerate(results(applied), 1):
        advance(state, np.arange(1, applied[0].size + 1) * sum(tally))
        states[step] = digest(state)
    for event in applied:
        assert event.digest == states[event.step], f"a worker's state is not the job's: {event}"
    return states


def state_after(cluster, step: int, ballast: int = 0) -> dict:
    applied = cluster.events("applied")
    state = initial(applied[0].seed, applied[0].size, ballast)
    for tally in results(applied)[:step]:
        advance(state, np.arange(1, applied[0].size + 1) * sum(tally))
    return state


def _check_resumption(cluster) -> None:
    """No process is offered a step for which there was a receipt before it started."""
    receipts, floors = cluster.events("receipt"), {}
    for start in cluster.events("started"):
        floor = max((receipt.step for receipt in receipts if receipt.time < start.time), default=0)
        floors.setdefault(start.pid, floor)
    for offer in cluster.events("offered"):
        assert offer.step > floors[offer.pid], f"the job went back behind step {floors[offer.pid]}: {offer}"


def _check_cursor(cluster) -> None:
    """The samples that were summed up to each step are exactly those that its cursor says, each once."""
    summed = np.cumsum([tally[:2] for tally in results(cluster.events("applied"))], axis=0)
    receipts = cluster.events("receipt")
    before = np.concatenate([[0], np.cumsum(marks(range(max(receipt.cursor[0] for receipt in receipts))))])
    for receipt in receipts:
        fresh, owed = receipt.cursor
        count = fresh - sum(stop - start for start, stop in owed)
        mark = before[fresh] - sum(before[stop] - before[start] for start, stop in owed)
        assert [count, mark] == summed[receipt.step - 1].tolist(), f"the cursor is not what was summed: {receipt}"
    samples = [sample for receipt in receipts for sample in receipt.samples]
    assert len(samples) == len(set(samples)), "two receipts name one sample"
