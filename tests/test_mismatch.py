"""A member that is wrong is named to every member, soon, and only it raises. The step runs again with the right sum."""

import contextlib
import pickle
import re
import sys
import time

import numpy as np
import pytest

import instep
from harness import await_flag, first_to, flagged, host_name, local_rank, log
from harness.cluster import command_for
from step_cost import Cost, Meter

RIGHT = np.ones((8, 2), np.float32)

# How a member is wrong: the kind of mismatch, the tensors that may be named, and the seconds allowed.
CASES = {
    "shape": ("shape", {"w"}, 1),
    "reshape": ("shape", {"w"}, 1),
    "dtype": ("dtype", {"w"}, 1),
    "op": ("op", {"w"}, 1),
    "twice": ("twice", {"w"}, 1),
    "name": ("name", {"w", "typo"}, 5),
    "missing": ("missing", {"w"}, 5),
    "extra": ("extra", {"more"}, 5),
    "cycle": ("cycle", {"w", "b"}, 5),
}


def submit(step, how, wrong):
    if how == "cycle":
        # All wait for one tensor before they submit the other, but not for the same one.
        first, second = ("b", "w") if wrong else ("w", "b")
        handle = step.submit(first, RIGHT, "sum")
        log("submitted", step=step.number, how=how)
        handle.wait()
        step.submit(second, RIGHT, "sum")
        return
    mistakes = {
        "shape": [("w", RIGHT[:4], "sum")],
        "reshape": [("w", RIGHT.T, "sum")],
        "dtype": [("w", RIGHT.astype(np.int32), "sum")],
        "op": [("w", RIGHT, "max")],
        "twice": [("w", RIGHT, "sum")] * 2,
        "name": [("typo", RIGHT, "sum")],
        "missing": [],
        "extra": [("w", RIGHT, "sum"), ("more", RIGHT, "sum")],
    }
    for arguments in [("b", RIGHT, "sum"), *(mistakes[how] if wrong else [("w", RIGHT, "sum")])]:
        step.submit(*arguments)
    if how:
        log("submitted", step=step.number, how=how)


def check_sum(update):
    count = update["b"][0, 0]
    assert list(update) == ["b", "w"] and np.array_equal(update["w"], RIGHT * count)
    return count


def log_mismatch(error, raised):
    copy = pickle.loads(pickle.dumps(error))
    log("mismatch", message=str(copy), raised=raised, **vars(copy))


@contextlib.contextmanager
def logging_mismatch(job, step):
    """Catches only an error that names this worker, and logs the step's mismatch whether or not it was raised."""
    try:
        with contextlib.suppress(instep.Refused):
            yield
    except instep.MismatchError as error:
        assert job.worker in error.workers and step.refusal is error
        log_mismatch(error, raised=True)
    else:
        if isinstance(step.refusal, instep.MismatchError):
            assert job.worker not in step.refusal.workers
            log_mismatch(step.refusal, raised=False)


def be_wrong_once(plan, culprits, hold_after=None):
    """`plan` says at which steps the culprits, which are ranks, are wrong, and how."""

    def apply(update):
        assert check_sum(update) == 4

    log("started")
    with instep.join({}, apply, batch=1) as job:
        for step in job.steps(until=max(plan) + 1):
            how = plan.pop(step.number, None)
            if how and step.membership.rank in culprits:
                log("culprit", step=step.number)
            with logging_mismatch(job, step):
                submit(step, how, wrong=how and step.membership.rank in culprits)
                receipt = step.commit()
            assert (step.refusal is None) == (how is None)
            log("receipt", step=job.applied)
            if job.applied == hold_after:
                await_flag("go on")
        log("done", epoch=receipt.epoch)


def check_named(cluster, number, how, ranks):
    kind, tensors, allowed_s = CASES[how]
    errors = cluster.events("mismatch", step=number)
    assert len({error.pid for error in errors}) == len(errors) == 4
    assert all((error.message, error.groups) == (errors[0].message, errors[0].groups) for error in errors)
    error = errors[0]
    assert sum(error.raised for error in errors) == len(error.workers) == len(ranks)
    assert (error.kind, error.ranks) == (kind, ranks) and error.tensor in tensors
    assert sorted(rank for group in error.groups.values() for rank in group) == [0, 1, 2, 3]
    assert error.message.startswith(f"step {number}, epoch {error.epoch}: ") and f'"{error.tensor}"' in error.message
    provable = max(event.time for event in cluster.events("submitted", step=number))
    assert max(error.time for error in errors) - provable < allowed_s
    assert [event.epoch for event in cluster.events("done")] == [error.epoch] * 4
    return error


@pytest.mark.parametrize("how", CASES)
def test_each_kind_in_the_first_step_and_in_a_later_one(cluster, how):
    cluster.run(be_wrong_once, args={"plan": {1: how, 4: how}, "culprits": [2]}, patience=30)
    for number in (1, 4):
        check_named(cluster, number, how, [2])


@pytest.mark.timeout(1800)  # The meter ends it if steps stop or cost too much.
def test_every_kind_after_thousands_of_good_steps(cluster):
    plan = {2000 + 2 * index: how for index, how in enumerate(CASES)}
    meter = Meter(cluster)
    cluster.coordinator(min_workers=4, patience=30)
    for _ in range(2):
        cluster.host(be_wrong_once, 2, {"plan": plan, "culprits": [1], "hold_after": 1999})
    meter.run_until(1999, Cost(processor_ms=70, idle_ms=20, syncs=10))
    cluster.flag("go on")
    cluster.finish(timeout=60)
    for number, how in plan.items():
        check_named(cluster, number, how, [1])


def test_the_message_says_who_sent_what(cluster):
    cluster.run(be_wrong_once, args={"plan": {2: "reshape"}, "culprits": [2]}, patience=30)
    error, (culprit,) = check_named(cluster, 2, "reshape", [2]), cluster.events("culprit")
    assert error.groups == {"f32[8, 2]": [0, 1, 3], "f32[2, 8]": [2]}
    assert re.sub(r"^step 2, epoch \d+: ", "", error.message) == (
        f'"w" is f32[8, 2] on ranks 0-1, 3 but f32[2, 8] on rank 2 ({culprit.host}, pid {culprit.pid})'
    )


def test_on_a_tie_all_are_named(cluster):
    cluster.run(be_wrong_once, args={"plan": {2: "dtype"}, "culprits": [0, 3]}, patience=30)
    check_named(cluster, 2, "dtype", [0, 1, 2, 3])


def be_wrong_or_late():
    with instep.join({}, check_sum, batch=1) as job:
        for step in job.steps(until=1):
            first_try, rank = not flagged("go on"), step.membership.rank
            if first_try and rank == 0:
                await_flag("go on")
            with logging_mismatch(job, step):
                submit(step, "shape", wrong=first_try and rank == 1)
                step.commit()
            if isinstance(step.refusal, instep.MismatchError):
                await_flag("go on")


def test_a_conflict_does_not_wait_for_a_late_rank_or_blame_it(cluster):
    cluster.coordinator(min_workers=6, patience=60)
    for _ in range(2):
        cluster.host(be_wrong_or_late, 3)
    cluster.wait_events("mismatch", 5)
    cluster.flag("go on")
    cluster.finish()
    assert [error.ranks for error in cluster.events("mismatch")] == [[1]] * 6


def be_wrong_on_order(how, always):
    """Once the flag `wrong` has reached the state, one worker of host-0 is wrong, and host-2 waits to be killed."""
    state = {"wrong": False}

    def apply(update):
        state["wrong"] = bool(update["flag"])
        assert np.array_equal(update["w"], update["b"]) and len(update) == 3

    with instep.join(state, apply, batch=1) as job:
        mistaken = False
        for step in job.steps():
            now = state["wrong"] and (always or not mistaken)
            if now and host_name() == "host-2":
                log("holding")
                time.sleep(600)
            with logging_mismatch(job, step):
                step.submit("flag", int(flagged("wrong")), "min")
                wrong = now and (host_name(), local_rank()) == ("host-0", 0)
                if wrong and first_to("name the culprit"):
                    log("culprit", worker=job.worker)
                submit(step, how if now else None, wrong)
                step.commit()
            mistaken |= isinstance(step.refusal, instep.MismatchError)


@pytest.mark.parametrize("how", ["missing", "extra", "name"])
def test_a_mismatch_in_the_middle_of_a_resize(cluster, how):
    cluster.coordinator(patience=60)
    hosts = [cluster.host(be_wrong_on_order, workers, {"how": how, "always": False}) for workers in (2, 2, 1)]
    cluster.wait_members(5)
    cluster.flag("wrong")
    cluster.wait_events("holding")
    cluster.wait_events("submitted", 4)
    early, killed = cluster.events("mismatch"), time.monotonic()
    hosts[2].kill()
    errors = cluster.wait_events("mismatch", 4)
    members = cluster.wait_committed(errors[0].step + 3)["members"]
    assert len({error.message for error in errors}) == 1 and len(members) == 4
    assert max(error.time for error in errors) - killed < 5
    assert errors[0].kind == how
    # On a busy machine the error may come before the kill, and its ranks are then those of the old epoch.
    assert early or [members[rank] for rank in errors[0].ranks] == [cluster.events("culprit")[0].worker]


def test_a_minority_that_is_wrong_twice_running_is_removed(cluster):
    cluster.coordinator(patience=60)
    for _ in range(2):
        cluster.host(be_wrong_on_order, 2, {"how": "shape", "always": True})
    cluster.wait_members(4)
    cluster.flag("wrong")
    number = cluster.wait_events("mismatch", 2, host="host-1")[0].step
    cluster.wait_committed(number)
    assert len(cluster.events("mismatch", host="host-1", step=number)) == 2 * 2


def be_wrong_while_most_are_late():
    with instep.join({}, check_sum, batch=1) as job:
        for step in job.steps(until=2):
            first_try, rank = step.number == 2 and not flagged("told"), step.membership.rank
            if first_try and rank > 1:
                time.sleep(1.2)
            with logging_mismatch(job, step):
                submit(step, "shape", wrong=first_try and rank == 1)
                step.commit()
            if step.refusal:
                first_to("told")


def test_the_first_two_to_arrive_are_not_taken_for_a_tie(cluster):
    cluster.run(be_wrong_while_most_are_late, patience=30)
    assert [error.ranks for error in cluster.events("mismatch")] == [[1]] * 4


def plain_loop(extra=None):
    """The README's loop, which catches nothing. `extra` is a further tensor; `rank 0` has only that rank submit it."""
    # Tracebacks of several workers mingle in their host's output, so the error that ends this one is logged too.
    sys.excepthook = lambda kind, error, _: log("died", error=kind.__name__, **vars(error))
    with instep.join({}, lambda update: None, batch=1) as job:
        log("start", worker=job.worker)
        for step in job.steps():
            step.submit("w", RIGHT)
            if extra and (extra != "rank 0" or (flagged("wrong") and step.membership.rank == 0)):
                step.submit(extra, 1.0)
            if receipt := step.commit():
                assert step.refusal is None
                log("receipt", step=receipt.step)
            elif isinstance(step.refusal, instep.MismatchError):
                log_mismatch(step.refusal, raised=False)
            time.sleep(0.01)


def check_unharmed(cluster, host, workers):
    cluster.wait_committed(cluster.wait_status(bool, "a status")["committed"] + 10)
    assert host.running and len(cluster.events("start", host=host.name)) == workers


@pytest.mark.parametrize(("healthy", "stale"), [(3, 1), (1, 1), (1, 3)])
def test_stale_workers_hurt_only_themselves_however_many_they_are(cluster, healthy, stale):
    cluster.coordinator(patience=60)
    host = cluster.host(plain_loop, healthy)
    cluster.wait_events("receipt", 10)
    cluster.wait_members(healthy)
    culprit = cluster.host(plain_loop, stale, {"extra": "loss"})
    assert culprit.wait() != 0
    check_unharmed(cluster, host, healthy)
    assert not cluster.events("receipt", host=culprit.name)
    assert [(death.error, death.tensor) for death in cluster.events("died")] == [("MismatchError", "loss")] * stale

    refusals, status = cluster.events("mismatch", host=host.name), cluster.status()
    assert {error.kind for error in refusals} == {"extra"} and len(refusals) == healthy * status["mismatches"]
    named = {worker for error in refusals for worker in error.workers}
    assert named == {start.worker for start in cluster.events("start", host=culprit.name)}
    assert host.output().count('"loss"') == status["mismatches"]
    last = status["last_mismatch"]
    assert all(last[key] == getattr(refusals[-1], key) for key in last.keys() - {"ago_ms"})
    assert last["message"] in cluster.command("status", "--join", cluster.addresses()).stdout


def test_newcomers_with_many_different_mistakes_do_not_bring_an_error_on_all(cluster):
    cluster.coordinator(patience=60)
    host = cluster.host(plain_loop, 2)
    cluster.wait_events("receipt", 10)
    cluster.wait_members(2)
    culprit = cluster.host(plain_loop_with_own_tensor, 6)
    assert culprit.wait() != 0
    check_unharmed(cluster, host, 2)
    steps = [error.step for error in cluster.events("mismatch", pid=cluster.events("start")[0].pid)]
    assert len(cluster.events("died", error="MismatchError")) == 6 and max(map(steps.count, steps)) >= 3


def plain_loop_with_own_tensor():
    plain_loop(f"loss {local_rank()}")


def test_a_culprit_that_is_restarted_for_ever_is_admitted_less_and_less_often(cluster):
    cluster.coordinator(patience=60)
    host = cluster.host(plain_loop, 2)
    cluster.wait_events("receipt", 10)
    cluster.wait_members(2)
    # The shell restarts it at once, so that only the coordinator can slow it down.
    again_and_again = ["sh", "-c", 'while :; do "$@"; done', "sh", *command_for(plain_loop, {"extra": "loss"})]
    cluster.host(again_and_again)
    refusals = cluster.wait_events("mismatch", 6, pid=cluster.events("start")[0].pid)
    check_unharmed(cluster, host, 2)
    assert refusals[4].time - refusals[3].time > 1.5 and refusals[5].time - refusals[4].time > 3.5


def test_if_there_is_always_another_culprit_the_third_mismatch_is_raised_on_all(cluster):
    cluster.coordinator(patience=60)
    hosts = [cluster.host(plain_loop, 3, {"extra": "rank 0"}) for _ in range(2)]
    cluster.wait_committed(cluster.wait_members(6)["committed"] + 3)
    cluster.flag("wrong")
    assert all(host.wait() != 0 for host in hosts)
    assert [death.raised_on_all for death in cluster.events("died")] == [False] * 2 + [True] * 4
    assert len(cluster.events("mismatch")) == 5 + 4


def test_if_the_job_cannot_do_without_the_culprit_the_third_mismatch_is_raised_on_all(cluster):
    cluster.coordinator(min_workers=3, patience=60)
    host = cluster.host(plain_loop, 2)
    cluster.host(plain_loop, 1, {"extra": "loss"}, restarts=5)
    assert host.wait() != 0
    assert len(cluster.events("mismatch", host=host.name)) == 2 * 2
    assert [death.raised_on_all for death in cluster.events("died", host=host.name)] == [True] * 2
    assert "the third mismatch in a row" in host.output()


def abort_once(then):
    def apply(update):
        log("sum", step=update.step, value=int(update["try"]))

    with instep.join({}, apply, batch=1) as job:
        steps = []
        for step in job.steps(until=3):
            steps.append(step)
            handle = step.submit("try", len(steps), "sum")
            if len(steps) == 2 and first_to("abort"):
                step.abort()
                step.abort()
                if then == "continue":
                    continue
                with pytest.raises(instep.Refused):
                    handle.wait()
                assert step.commit() is None
            elif step.commit():
                with pytest.raises(instep.UsageError):
                    step.abort()
    assert [step.number for step in steps] == [1, 2, 2, 3]
    assert [type(step.refusal) for step in steps] == [type(None), instep.Refused, type(None), type(None)]
    log("refusal", message=str(steps[1].refusal))


@pytest.mark.parametrize("then", ["continue", "commit"])
def test_after_an_abort_every_member_computes_the_step_again(cluster, then):
    cluster.run(abort_once, args={"then": then}, patience=30)
    assert {(event.step, event.value) for event in cluster.events("sum")} == {(1, 4), (2, 12), (3, 16)}
    assert sum("this worker aborted" in event.message for event in cluster.events("refusal")) == 1
