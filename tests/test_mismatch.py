"""A member that is wrong is named to every member, soon, and the step then runs again with the right sum."""

import pickle
import re
import time

import numpy as np
import pytest

import instep
from harness import await_flag, first_to, flagged, host_name, local_rank, log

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


def log_mismatch(error):
    copy = pickle.loads(pickle.dumps(error))
    log("mismatch", message=str(copy), **vars(copy))


def be_wrong_once(plan, culprits):
    """`plan` says at which steps the culprits, which are ranks, are wrong, and how."""

    def apply(update):
        assert check_sum(update) == 4

    with instep.join({}, apply, batch=1) as job:
        for step in job.steps(until=max(plan) + 1):
            how = plan.pop(step.number, None)
            if how and step.membership.rank in culprits:
                log("culprit", step=step.number)
            try:
                submit(step, how, wrong=how and step.membership.rank in culprits)
                epoch = step.commit().epoch
            except instep.MismatchError as error:
                log_mismatch(error)
        log("done", epoch=epoch)


def check_named(cluster, number, how, ranks):
    kind, tensors, allowed_s = CASES[how]
    errors = cluster.events("mismatch", step=number)
    assert len({error.pid for error in errors}) == len(errors) == 4
    assert all((error.message, error.groups) == (errors[0].message, errors[0].groups) for error in errors)
    error = errors[0]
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


def test_every_kind_after_thousands_of_good_steps(cluster):
    plan = {2000 + 2 * index: how for index, how in enumerate(CASES)}
    cluster.run(be_wrong_once, args={"plan": plan, "culprits": [1]}, patience=30)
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
            try:
                submit(step, "shape", wrong=first_try and rank == 1)
                step.commit()
            except instep.MismatchError as error:
                log_mismatch(error)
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
            try:
                step.submit("flag", int(flagged("wrong")), "min")
                wrong = now and (host_name(), local_rank()) == ("host-0", 0)
                if wrong and first_to("name the culprit"):
                    log("culprit", worker=job.worker)
                submit(step, how if now else None, wrong)
                step.commit()
            except instep.MismatchError as error:
                mistaken = True
                log_mismatch(error)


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
