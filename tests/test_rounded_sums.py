"""`round_partial_sums`, which keeps bfloat16 narrow between hosts."""

import hashlib
import os

import ml_dtypes
import numpy as np
import pytest

import instep
from chronicle import kill, restart
from harness import log

BFLOAT16 = np.dtype(ml_dtypes.bfloat16)


def terms(rank, step):
    return (np.random.default_rng([rank, step]).random(300_001, np.float32) - 0.5).astype(BFLOAT16)


def mean_of(hosts, step, *, rounds):
    """Each host has two members. A power of two in the scale changes no bit of these numbers."""
    sums = [sum(terms(2 * host + slot, step).astype(np.float32) for slot in (0, 1)) for host in range(hosts)]
    sums = [each.astype(BFLOAT16).astype(np.float32) if rounds else each for each in sums]
    return (sum(sums) / np.float32(2 * hosts)).astype(BFLOAT16)


def average(until, rounds):
    state = {"total": np.zeros(1)}

    def apply(update):
        hosts, results = int(update["members"]) // 2, [update["mean"], update["sample_mean"]]
        right = mean_of(hosts, update.step, rounds=rounds)
        state["total"] += results[0].astype(np.float64).sum()
        log(
            "applied",
            step=update.step,
            is_right=all(np.array_equal(result, right) for result in results),
            differs=not np.array_equal(right, mean_of(hosts, update.step, rounds=not rounds)),
            is_wide_exact=float(update["wide"]) == 1 + 2**-20,
            digest=hashlib.sha256(state["total"].tobytes()).hexdigest(),
        )

    with instep.join(state, apply, batch=1, round_partial_sums=rounds) as job:
        for step in job.steps(until):
            for op in ("mean", "sample_mean"):
                step.submit(op, terms(step.membership.rank, step.number), op)
            step.submit("wide", np.float32(1 + 2**-20))
            step.submit("members", 1, "sum")
            step.commit()


@pytest.mark.parametrize("rounds", [False, True])
def test_only_the_choice_rounds_a_hosts_sum_and_the_log_replays_it_after_a_blackout(cluster, rounds):
    coordinator = cluster.coordinator(min_workers=6, patience=600, store=cluster.store())
    hosts = [cluster.host(average, 2, {"until": 8, "rounds": rounds}) for _ in range(3)]
    cluster.wait_committed(2, 120)
    kill(coordinator, *hosts)
    restart(coordinator, *hosts)
    cluster.finish(*hosts)
    applied = cluster.events("applied")
    assert all(event.is_right and event.differs and event.is_wide_exact for event in applied)
    last = cluster.events("applied", step=8)
    assert len(last) >= 6 and len({event.digest for event in last}) == 1


def choose_by_slot():
    with instep.join({}, lambda _: None, batch=1, round_partial_sums=os.environ["LOCAL_RANK"] == "2") as job:
        for step in job.steps(1):
            try:
                step.submit("grad", terms(0, 0))
                step.advance()
            except instep.MismatchError as error:
                log("mismatch", message=str(error))
                raise


def test_members_that_choose_differently_are_a_mismatch(cluster):
    cluster.host(choose_by_slot, 3, min_workers=3, patience=600)
    message = cluster.wait_events("mismatch")[0].message
    assert "grad" in message and "mean with round_partial_sums" in message


def average_in_groups():
    def apply(update):
        log("applied", is_right=np.array_equal(update["mean"], mean_of(3, update.step, rounds=True)))

    with instep.join({}, apply, batch=1, round_partial_sums=True) as job:
        for step in job.steps(2):
            step.submit("mean", terms(step.membership.rank, step.number))
            step.advance()


def test_groups_of_processes_round_as_plain_workers_do(cluster):
    cluster.coordinator(min_workers=6, patience=600)
    cluster.finish(*(cluster.host(average_in_groups, 2, processes=count) for count in (2, 1, 2)))
    assert [event.is_right for event in cluster.events("applied")] == [True] * 20
