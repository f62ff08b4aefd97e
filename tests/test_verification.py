"""A short sample of the outside check in verification/, and proof that its checker can fail."""

import copy

import pytest

from verification import campaign, check, disasters, impatience, record, rewind, rollbacks
from verification.fleet import Kind


@pytest.mark.own_cores
@pytest.mark.parametrize("seed", [0, 3], ids=["one coordinator and no store", "etcd and a store"])
def test_bursts_of_faults_break_no_promise(tmp_path, seed):
    result = campaign.run_job(tmp_path, seed, faults=25)
    assert result["problems"] == []
    assert result["counts"]["receipt"] and result["counts"]["replayed"]


@pytest.mark.own_cores
def test_blinks_and_laggards_break_no_promise(tmp_path):
    assert impatience.run_job(tmp_path, seed=2, faults=12)["problems"] == []


@pytest.mark.own_cores
@pytest.mark.parametrize(
    ("seed", "disaster"),
    [(0, disasters.Job.any_disaster), (2, lambda job: job.lose_the_last_steps("is lost"))],
    ids=["the ledger goes back", "a store that lacks the last steps is all that is left"],
)
def test_after_a_disaster_the_job_waits_and_goes_back_only_as_far_as_it_said(tmp_path, seed, disaster):
    result = disasters.run_job(tmp_path, seed, faults=1, disaster=disaster)
    assert result["problems"] == []
    assert result["counts"]["waits"]


@pytest.mark.own_cores
@pytest.mark.parametrize("ledger", ["runs on", "is lost"])
def test_with_a_slow_store_that_was_down_the_loss_of_every_host_costs_no_step(tmp_path, ledger):
    result = disasters.run_job(tmp_path, 2, faults=1, disaster=lambda job: job.lose_every_host("a long outage", ledger))
    assert result["problems"] == []


@pytest.mark.own_cores
@pytest.mark.parametrize("ledger", ["restarts", "is lost"])
def test_a_job_that_goes_back_unasked_is_caught(tmp_path, ledger):
    def without_telling_the_checker(job):
        disaster = job.lose_the_last_steps(ledger)
        job.kept = None
        return disaster

    result = disasters.run_job(tmp_path, seed=2, faults=1, disaster=without_telling_the_checker)
    assert any(problem.startswith("promise 2") and "more than once" in problem for problem in result["problems"])


@pytest.mark.own_cores
def test_a_leader_that_has_accepted_one_loss_waits_again_at_the_next(tmp_path):
    result = disasters.run_job(tmp_path, seed=2, faults=2, disaster=lambda job: job.lose_the_last_steps("runs on"))
    assert result["problems"] == []
    assert result["counts"]["waits"] == 2 and result["counts"]["steps given up"] >= 2


@pytest.mark.own_cores
def test_a_worker_that_wakes_up_with_steps_that_were_given_up_reloads(tmp_path):
    result = rollbacks.run_job(tmp_path, seed=10, faults=1, attack=rollbacks.Job.outlive_unsaved_steps)
    assert result["problems"] == []
    assert result["counts"]["applied and given up"]


@pytest.fixture(scope="module")
def honest(tmp_path_factory):
    """The record of a job with no faults, long enough to have a mismatch in it."""
    fleet = campaign.Fleet(tmp_path_factory.mktemp("honest"), Kind())
    try:
        fleet.create_job()
        assert campaign.wait_until(lambda: max(fleet.receipts(), default=0) > 150, 120)
    finally:
        for machine in fleet.machines:
            machine.kill()
    events, notes = record.read(fleet.folder / "record")
    assert check.check(events, notes).violations == []
    return events, notes


@pytest.mark.own_cores
def test_the_checker_finds_a_job_that_really_lost_its_steps(tmp_path):
    """With no store, the loss of every disk is beyond the promises: a second `init` starts again from nothing."""
    fleet = campaign.Fleet(tmp_path, Kind())

    def first_steps():
        events, _ = record.read(tmp_path / "record")
        return {event["roll"] for event in events if event["is"] == "apply" and event["step"] == 1}

    for life in (1, 2):
        try:
            fleet.create_job()
            assert campaign.wait_until(lambda life=life: len(first_steps()) == life, 120)
        finally:
            for machine in fleet.machines:
                machine.kill()
                machine.lose_disk(old=False)
    assert 2 in {broken for broken, _ in check.check(*record.read(tmp_path / "record")).violations}


def first(events, kind, **fields):
    return next(event for event in events if event["is"] == kind and fields.items() <= event.items())


def one_worker_gets_other_bits(events, notes):
    first(events, "apply", step=100)["digest"] = "0"


def everyone_gets_a_sum_of_something_else(events, notes):
    for event in events:
        if event["is"] == "try" and event["step"] == 100:
            event["samples"] = [[start + 10**6, end + 10**6] for start, end in event["samples"]]


def a_member_is_left_out(events, notes):
    notes[first(events, "apply", step=100)["roll"]].pop()


def wait_gives_other_bits(events, notes):
    first(events, "result")["probe"] += 1


def a_step_is_committed_again(events, notes):
    first(events, "apply", step=100)["epoch"] += 1


def a_step_is_applied_twice(events, notes):
    event = first(events, "apply", step=100)
    events.insert(events.index(event), event)


def a_step_is_skipped(events, notes):
    events[:] = [event for event in events if (event["is"], event.get("step")) != ("apply", 100)]


def a_nameless_worker_replays_a_step_twice(events, notes):
    replay = first(events, "apply", step=100) | {"by": 0, "replayed": True}
    events += [replay, replay | {"onto": first(events, "apply", step=101)["onto"]}]


def a_sample_is_skipped(events, notes):
    first(events, "receipt", step=100)["cursor"][0] += 1


def a_refused_try_is_committed(events, notes):
    first(events, "receipt", step=100)["is"] = "refused"


def a_joiner_has_other_state(events, notes):
    first(events, "try", joining=True)["whole"] += 1


def the_wrong_rank_is_blamed(events, notes):
    first(events, "mismatch")["ranks"][0] += 1


def an_innocent_member_raises(events, notes):
    first(events, "mismatch", raised=False)["raised"] = True


def the_culprit_does_not_raise(events, notes):
    first(events, "mismatch", raised=True)["raised"] = False


def a_mistake_is_summed(events, notes):
    receipt = first(events, "receipt", step=100)
    events.insert(events.index(receipt), {"is": "mistake", "by": receipt["by"], "kind": "op", "tensor": "w"})


def a_tied_try_is_carried(events, notes):
    receipt = first(events, "receipt", step=100)
    events.insert(events.index(receipt), {**receipt, "is": "membership", "epoch": 10**6})


def a_tied_try_is_shown_another_epoch(events, notes):
    seen = first(events, "membership")
    events.insert(events.index(seen), {**seen, "epoch": 10**6})


def an_epoch_has_other_members(events, notes):
    receipt = first(events, "receipt", step=100)
    notes["other"] = [*notes[receipt["members"]], 1]
    receipt["members"] = "other"


def status_is_ahead(events, notes):
    events.append({"is": "status", "by": 0, "at": first(events, "try", step=90)["at"], "committed": 100})


def a_worker_does_not_reload(events, notes):
    """Its try is summed, though it was computed on another state than the others'."""
    receipt = first(events, "receipt", step=100)
    sent = [event for event in events[: events.index(receipt)] if (event["is"], event["by"]) == ("try", receipt["by"])]
    sent[-1]["chain"] = first(events, "try", step=99)["chain"]


def a_worker_applies_a_step_that_it_was_not_in(events, notes):
    first(events, "apply", step=100, replayed=False)["roll"] = "nobody"
    notes["nobody"] = []


@pytest.mark.parametrize(
    ("promise", "forge"),
    [
        (1, one_worker_gets_other_bits),
        (1, everyone_gets_a_sum_of_something_else),
        (1, a_member_is_left_out),
        (1, wait_gives_other_bits),
        (1, a_worker_applies_a_step_that_it_was_not_in),
        (2, status_is_ahead),
        (3, a_worker_does_not_reload),
        (2, a_step_is_committed_again),
        (2, a_step_is_applied_twice),
        (2, a_step_is_skipped),
        (2, a_nameless_worker_replays_a_step_twice),
        (2, a_sample_is_skipped),
        (2, a_refused_try_is_committed),
        (3, a_joiner_has_other_state),
        (4, the_wrong_rank_is_blamed),
        (4, an_innocent_member_raises),
        (4, the_culprit_does_not_raise),
        (4, a_mistake_is_summed),
        (5, a_tied_try_is_carried),
        (5, a_tied_try_is_shown_another_epoch),
        (5, an_epoch_has_other_members),
    ],
)
@pytest.mark.own_cores
def test_the_checker_finds_what_is_forged_into_a_real_record(honest, promise, forge):
    events, notes = copy.deepcopy(honest)
    forge(events, notes)
    assert promise in {broken for broken, _ in check.check(events, notes).violations}


@pytest.mark.parametrize(
    ("step", "losses", "is_allowed"), [(7, [15], True), (7, [], False), (7, [5, 25], False), (6, [15], False)]
)
def test_a_verdict_may_be_forgotten_only_with_a_ledger_that_was_lost_during_the_try(step, losses, is_allowed):
    error = {"at": 20, "error": f"Unreachable('the verdict on step {step} is unknown')"}
    assert check.is_forgotten_verdict(error, {"at": 10, "step": 7}, losses) == is_allowed


@pytest.mark.parametrize(
    ("replays", "broken"),
    [
        ([(97, 97), (98, 98), (97, 97), (98, 98), (99, 99)], set()),
        ([(97, 97), (98, 98), (97, 97), (98, 98), (97, 97)], {2}),
        ([(97, 97), (98, 98), (98, 99), (99, 99)], {2}),
        ([(97, 97), (99, 98), (97, 97)], {2}),
    ],
    ids=["once", "twice", "without loading", "after it skipped a step"],
)
@pytest.mark.own_cores
def test_after_an_accepted_loss_a_learner_may_go_back(honest, replays, broken):
    """Each replay is a step, and the step whose starting state it lands on."""
    events, notes = honest
    learner = [
        first(events, "apply", step=step) | {"by": 1, "replayed": True, "onto": first(events, "apply", step=on)["onto"]}
        for step, on in replays
    ]
    offer = first(events, "try", step=100)
    after = [*learner, {key: offer[key] for key in ("is", "step", "attempt", "chain", "whole")} | {"by": 1}]
    assert {promise for promise, _ in check.check(rewind.sequel(events, after), notes).violations} == broken
