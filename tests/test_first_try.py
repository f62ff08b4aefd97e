"""A run on one machine that has committed no step leaves nothing behind that the next run must go on from."""

import os

import pytest

import instep
from harness import log


def train(rate, fails_in=None, until=3):
    state = {"rate": rate, "sum": 0}

    def apply(update):
        state["sum"] += state["rate"]

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps(until):
            if step.number == fails_in:
                os._exit(1)
            step.commit()
    log("ended", sum=state["sum"])


@pytest.mark.parametrize("kept", [["dir"], ["store"], ["dir", "store"]], ids=" and ".join)
def test_a_run_after_failed_first_tries_begins_with_its_own_state(cluster, kept):
    places = {"dir": cluster.dir / "job", "store": cluster.store()}
    options = {name: places[name] for name in kept} | {"takeover_wait": 1}
    for rate in (100, 10):
        assert cluster.host(train, 2, {"rate": rate, "fails_in": 1}, **options).wait() != 0
    cluster.finish(cluster.host(train, 2, {"rate": 1}, **options))
    assert [end.sum for end in cluster.events("ended")] == [3, 3]


@pytest.mark.parametrize("kept", ["dir", "store"])
def test_a_run_that_has_finished_without_a_step_is_no_failed_try(cluster, kept):
    options = {"dir": cluster.dir / "job"} if kept == "dir" else {"store": cluster.store(), "takeover_wait": 1}
    cluster.finish(cluster.host(train, 1, {"rate": 10, "until": 0}, **options))
    cluster.finish(cluster.host(train, 1, {"rate": 1}, **options))
    assert [end.sum for end in cluster.events("ended")] == [0, 30]


def test_a_run_that_has_committed_a_step_is_resumed(cluster):
    assert cluster.host(train, 1, {"rate": 10, "fails_in": 2}, dir=cluster.dir / "job").wait() != 0
    cluster.finish(cluster.host(train, 1, {"rate": 1}, dir=cluster.dir / "job"))
    assert [end.sum for end in cluster.events("ended")] == [30]


def test_a_fleet_keeps_its_initial_state_even_if_it_is_then_run_on_one_machine(cluster):
    store = cluster.store()
    coordinator = cluster.coordinator(store=store)
    assert cluster.host(train, 1, {"rate": 10, "fails_in": 1}).wait() != 0
    coordinator.kill()
    cluster.coordinators.clear()
    assert cluster.host(train, 1, {"rate": 1}, store=store, takeover_wait=1).wait() != 0
    cluster.finish(cluster.host(train, 1, {"rate": 1}, store=store, takeover_wait=1, mended=0))
    assert [end.sum for end in cluster.events("ended")] == [30]


def test_a_fleet_does_not_train_a_mended_program_from_the_state_of_its_failed_first_try(cluster):
    cluster.coordinator()
    first = cluster.host(train, 1, {"rate": 10, "fails_in": 1})
    assert first.wait() != 0
    cluster.host(train, 1, {"rate": 1}, dir=cluster.dir / first.name).wait()
    # It may also be refused.
    assert [end.sum for end in cluster.events("ended")] in ([3], [])
