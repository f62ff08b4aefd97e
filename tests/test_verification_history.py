"""Each rule that the outside check has about `advance` can fail. A short true history is forged in one place."""

import pytest

from verification import model
from verification.history import History

START = "00"
ONE = model.next_chain(START, 1, "epoch 1")
LOST_TWO = model.next_chain(ONE, 2, "epoch 1")
TWO = model.next_chain(ONE, 2, "epoch 2")
THREE = model.next_chain(TWO, 3, "epoch 2")


def offer(step, chain, committed):
    return {"is": "try", "step": step, "chain": chain, "committed": committed}


def apply(step, epoch, onto):
    fields = {"step": step, "epoch": epoch, "onto": onto, "roll": "", "digest": f"epoch {epoch}", "replayed": False}
    return {"is": "apply", **fields}


def receipt(step, epoch):
    return {"is": "receipt", "step": step, "epoch": epoch}


def flush(saved, committed):
    return {"is": "flush", "saved": saved, "committed": committed}


def finish(step, chain):
    return {"is": "end", "outcome": "finished", "step": step, "chain": chain}


TRUE_HISTORY = {
    "join": {"is": "join", "advances": True},
    "offer 1": offer(1, START, 0),
    "apply 1": apply(1, 1, START),
    "offer lost 2": offer(2, ONE, 0),
    "apply lost 2": apply(2, 1, ONE),
    "receipt 1": receipt(1, 1),
    "offer lost 3": offer(3, LOST_TWO, 1),
    "failed flush": flush(False, 1),
    "offer 2": offer(2, ONE, 1),
    "apply 2": apply(2, 2, ONE),
    "offer 3": offer(3, TWO, 1),
    "apply 3": apply(3, 2, TWO),
    "receipt 2": receipt(2, 2),
    "receipt 3": receipt(3, 2),
    "flush": flush(True, 3),
    "offer 4": offer(4, THREE, 3),
}


def judge(changes) -> tuple[History, list[str]]:
    """`changes` replaces events, removes them with `None`, or adds them at the end."""
    broken = []

    def expect(holds, promise, what):
        broken.extend([] if holds else [what])
        return holds

    events = enumerate((TRUE_HISTORY | changes).values())
    return History([{"by": 1, "at": at} | event for at, event in events if event], expect), broken


def test_a_step_without_a_receipt_may_be_given_up():
    history, broken = judge({})
    assert broken == []
    assert len(history.reloads) == 1 and len(history.outcomes) == len(history.branch) + 1


@pytest.mark.parametrize(("at", "is_allowed"), [(3, False), (7, True), (12, False)])
def test_a_learner_may_start_over_only_while_steps_are_being_given_up(at, is_allowed):
    replay = apply(1, 1, START) | {"by": 2, "at": at, "replayed": True}
    assert (judge({"replay": replay, "replay again": replay})[1] == []) == is_allowed


GIVEN_UP = "was saved, and then given up"
FORGERIES = {
    "a receipt is off the chain": ({"offer lost 3": receipt(2, 1)}, GIVEN_UP),
    "job.committed is off the chain": ({"offer lost 3": offer(3, LOST_TWO, 2)}, GIVEN_UP),
    "flush succeeds off the chain": ({"failed flush": flush(True, 1)}, GIVEN_UP),
    "commit applies an unsaved step": ({"apply lost 2": apply(2, 1, ONE) | {"in_commit": True}}, GIVEN_UP),
    "a job without advance applies an unsaved step": ({"join": {"is": "join"}}, GIVEN_UP),
    "an export is off the chain": ({"export": {"is": "export", "by": 0, "step": 2, "chain": LOST_TWO}}, GIVEN_UP),
    "a loop finishes off the chain": ({"end": finish(2, LOST_TWO)}, GIVEN_UP),
    "a loop finishes without a receipt": ({"receipt 3": finish(3, THREE)}, "no receipt for the saved steps [3]"),
    "receipts are swapped": ({"receipt 2": receipt(3, 2), "receipt 3": receipt(2, 2)}, "out of order"),
    "a receipt comes twice": ({"again": receipt(3, 2)}, "came twice"),
    "a receipt is skipped": ({"receipt 2": None}, "no receipt for the saved steps [2]"),
    "flush leaves a receipt out": ({"receipt 3": None}, "no receipt for the saved steps [3]"),
    "aside leaves a receipt out": ({"receipt 3": {"is": "aside"}}, "no receipt for the saved steps [3]"),
    "a receipt precedes its step": ({"early": receipt(4, 2)}, "has not applied"),
    "job.committed goes back": ({"offer 4": offer(4, THREE, 2)}, "job.committed went back"),
    "job.committed is behind a receipt": ({"offer lost 3": offer(3, LOST_TWO, 0)}, "behind a receipt"),
    "job.committed is behind a flush": ({"flush": flush(True, 2)}, "behind after a flush"),
    "job.committed is ahead": ({"offer 4": offer(4, THREE, 4)}, "knows is saved"),
    "flush fails for nothing": ({"last": flush(False, 3)}, "all it applied is saved"),
    "a worker reloads for nothing": ({"offer 4": offer(3, TWO, 2)}, "all it applied is saved"),
    "a step is given up within an epoch": ({"other": apply(2, 1, ONE) | {"roll": "other"}}, "in one epoch"),
    "a step lands on no known state": ({"stray": apply(5, 1, "ff")}, "no step gave"),
}


@pytest.mark.parametrize("name", FORGERIES)
def test_the_checker_finds_what_is_forged(name):
    changes, complaint = FORGERIES[name]
    assert any(complaint in what for what in judge(changes)[1])
