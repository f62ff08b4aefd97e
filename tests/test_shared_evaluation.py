"""`job.evaluate`, `job.excuse` and `micro_batch=`."""

import os
import signal
import time

import numpy as np
import pytest

import instep
from harness import first_to, host_name, log
from in_process import run_here

ITEMS = 103


def join(**options):
    state = {"w": np.zeros(1)}
    return state, instep.join(state, lambda update: state.update(w=state["w"] + 1), **options or {"batch": 1})


def train(trouble):
    def count(items):
        log("share", step=job.applied, items=list(items))
        if job.applied == 10 and 0 in items and first_to("trouble"):
            os.kill(os.getpid(), signal.SIGKILL) if trouble == "kill" else time.sleep(8)
        return {"count": len(items), "squares": np.square(items).sum(), "w": state["w"] * len(items)}

    state, job = join()
    with job:
        log("sums", step=job.applied, sums=job.evaluate(count, ITEMS))
        for step in job.steps(until=20):
            if step.advance() and step.number % 10 == 0:
                log("sums", step=step.number, sums=job.evaluate(count, ITEMS))
        log("sums", step=job.applied, sums=job.evaluate(count, ITEMS))


def check_sums(cluster):
    for event in cluster.events("sums"):
        assert event.sums == {"count": ITEMS, "squares": sum(each**2 for each in range(ITEMS)), "w": event.step * ITEMS}
        assert type(event.sums["squares"]) is int and type(event.sums["w"]) is float


def test_each_item_is_computed_once_and_a_slow_share_removes_nobody(cluster):
    cluster.finish(host := cluster.host(train, 3, {"trouble": "sleep"}))
    check_sums(cluster)
    assert len(cluster.events("sums", step=20)) >= 3
    assert sorted(item for share in cluster.events("share", step=10) for item in share.items) == list(range(ITEMS))
    assert "kept the rest waiting" not in host.output()


def test_the_share_of_a_killed_worker_is_computed_by_another(cluster):
    cluster.coordinator(min_workers=3)
    cluster.finish(*[cluster.host(train, 1, {"trouble": "kill"}, restarts=1) for _ in range(3)])
    check_sums(cluster)
    assert len(cluster.events("sums", step=10)) == 2
    assert sorted(len(share.items) for share in cluster.events("share", step=10)) == [34, 34, 34, 35]


def evaluate_in_different_places():
    with join()[1] as job:
        for step in job.steps(until=2):
            step.advance()
            if host_name() == "host-0":
                assert job.evaluate(lambda items: {"first": len(items)}, 8) == {"first": 8}
            assert job.evaluate(lambda items: {"second": len(items)}, 8) == {"second": 8}


def test_a_call_that_some_members_miss_is_not_mixed_with_their_next(cluster):
    cluster.run(evaluate_in_different_places, hosts=2, workers=1)


def misuse():
    with pytest.raises(instep.UsageError, match="10 samples is no multiple of micro_batch=4"):
        join(global_batch=10, micro_batch=4)
    with join()[1] as job:
        with pytest.raises(instep.UnsupportedType, match="must return a dict"):
            job.evaluate(len, 3)
        with pytest.raises(instep.UnsupportedType, match="is not one number"):
            job.evaluate(lambda items: {"all": np.array(items)}, 3)
        with pytest.raises(instep.UsageError, match="while another evaluation"):
            job.evaluate(lambda items: job.evaluate(dict, 1), 3)
        assert job.evaluate(len, 0) == {}
        return job.evaluate(lambda items: {"count": len(items)}, 3)


def test_mistakes_are_named_and_leave_the_job_usable(cluster):
    assert run_here(cluster, misuse) == {"count": 3}


def train_in_micro_batches():
    def on_commit(receipt):
        log("receipt", samples=receipt.samples, members=len(receipt.members))

    with join(global_batch=20, micro_batch=4, samples=206, on_commit=on_commit)[1] as job:
        expected = None
        for step in job.steps():
            log("step", is_expected=expected in (None, step.samples), epoch=step.membership.epoch)
            (expected,) = job.upcoming(1)
            step.commit()


def test_samples_are_dealt_in_whole_micro_batches(cluster):
    cluster.run(train_in_micro_batches, hosts=1, workers=3)
    dealt = [receipt.samples for receipt in cluster.events("receipt")]
    assert sorted(sample for samples in dealt for sample in samples) == list(range(206))
    assert {len(samples) for samples in dealt} == {8, 4, 2, 0}
    first_epoch = cluster.events("step")[0].epoch
    assert not cluster.events("step", is_expected=False, epoch=first_epoch)
