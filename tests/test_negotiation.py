"""The commands that make a job, and tensors that come in any order and change from step to step."""

import random
import sys
import time

import numpy as np
import pytest

import exact_sums
import instep
from harness import Cluster, await_flag, local_rank, log
from harness.cluster import ROOT
from harness.tap import Tap


def test_an_embedded_job_needs_nothing_else_and_resumes(cluster):
    for until in (5, 10):
        cluster.finish(cluster.host(exact_sums.train, 3, {"until": until}, dir=cluster.dir / "job"))
    receipts = exact_sums.check(cluster)
    assert [len(receipt.members) for receipt in receipts.values()] == [3] * 10


def test_the_numpy_example_under_instep_run(cluster):
    host = cluster.host(ROOT / "examples/numpy/train.py", 2)
    cluster.finish()
    assert "step 300, 2 workers: w = [ 2.  -1.   0.5]" in host.output()


def end_with(code):
    with instep.join({}, id, batch=1) as job:
        next(job.steps()).commit()
        sys.exit(code)


@pytest.mark.parametrize("code", [0, 1])
def test_only_a_clean_exit_from_with_saves_the_last_step_and_no_exit_finishes_the_job(cluster, code):
    cluster.coordinator()
    host = cluster.host(end_with, args={"code": code})
    assert (host.wait() == 0) == (code == 0)
    status = cluster.status()
    assert (status["committed"], status["snapshot"], status["finished"]) == (1, int(code == 0), False)


def test_hosts_keep_trying_until_their_coordinator_is_there(cluster):
    address = cluster.free_address()
    for workers in (1, 3):
        cluster.host(exact_sums.train, workers, {"until": 5}, join=address)
    time.sleep(2)
    cluster.coordinator(listen=address, min_workers=4)
    cluster.finish()
    assert len(exact_sums.check(cluster)[5].members) == 4


def submit_changing_sets():
    def shapes(number):
        """New names, old names in new shapes, and now and then nothing at all."""
        draw = random.Random(number)
        names = [f"old {index}" for index in draw.sample(range(40), 20)] + [f"new {number}.{k}" for k in range(20)]
        return {name: (draw.randint(1, 3), draw.randint(0, 50)) for name in names} if number % 7 else {}

    def apply(update):
        assert {name: result.shape for name, result in update.items()} == shapes(update.step)
        assert all((result == 10 * update.step * len(name)).all() for name, result in update.items())

    with instep.join({}, apply, batch=1) as job:
        for step in job.steps(until=300):
            items = list(shapes(step.number).items())
            for name, shape in random.sample(items, len(items)):
                step.submit(name, np.full(shape, (step.membership.rank + 1) * step.number * len(name)), "sum")
            step.commit()
    log("done", applied=job.applied)


def test_the_set_of_tensors_changes_every_step(cluster):
    cluster.run(submit_changing_sets, patience=30)
    assert [event.applied for event in cluster.events("done")] == [300] * 4


def wait_in_mid_compute():
    with instep.join({}, id, batch=1) as job:
        for step in job.steps(until=1):
            early = step.submit("early", 1, "sum")
            if local_rank() == 0:
                log("result", value=early.wait())
            else:
                await_flag("go on")
            step.submit("late", 1, "sum")
            assert step.commit()


def test_a_round_runs_while_other_workers_still_compute(cluster):
    cluster.coordinator(min_workers=4)
    for _ in range(2):
        cluster.host(wait_in_mid_compute, 2)
    assert [event.value for event in cluster.wait_events("result", 2)] == [4, 4]
    cluster.flag("go on")
    cluster.finish()


def submit_400_shuffled():
    with instep.join({}, id, batch=1) as job:
        for step in job.steps(until=100):
            step.submit_group({f"layer {index}": 1.0 for index in random.sample(range(400), 400)})
            step.commit()


def test_what_a_host_tells_the_leader_does_not_grow_with_its_workers(tmp_path_factory):
    sent = {}
    for workers in (1, 8):
        with Cluster(tmp_path_factory.mktemp("run")) as cluster:
            cluster.coordinator(min_workers=workers, patience=30)
            tap = Tap(cluster.free_address(), cluster.leader().address)
            cluster.finish(cluster.host(submit_400_shuffled, workers, join=tap.address))
            sent[workers] = len(tap.sent)
    assert 0 < sent[8] < 2 * sent[1]
