"""A short sample of verification/saved_data.py, and proof that the checks of exports and of outcomes can fail."""

import copy

import pytest

from verification import check, record, safeguards, saved_data


@pytest.fixture(scope="module")
def finished(tmp_path_factory):
    """The record of a job with a store and spares, which finished while a host was away and was then exported."""
    folder = tmp_path_factory.mktemp("finished")
    result = saved_data.run_job(folder, seed=2, faults=1, attacks=lambda job: [job.finish])
    assert result["problems"] == []
    assert result["counts"]["exported states"] == 1 and result["counts"]["finished states"] == 8
    return record.read(folder / "life1")


def add_one(field):
    return lambda event: event.update({field: event[field] + 1})


FORGERIES = [
    ("export", add_one("whole"), "a wrong state"),
    ("export", add_one("step"), "a state that no step gave"),
    ("export", lambda event: event.update(chain="00"), "a state that no step gave"),
    ("export", lambda event: event.update(cursor=[1, event["cursor"][1]]), "a wrong cursor"),
    ("end", add_one("whole"), "a wrong state"),
    ("end", add_one("until"), "not at its loop's end"),
    ("end", lambda event: event.update(chain="00"), "a state that no step gave"),
]


def test_the_checker_finds_a_forged_export_or_outcome(finished):
    for kind, forge, words in FORGERIES:
        events, notes = copy.deepcopy(finished)
        forge(next(event for event in events if event["is"] == kind))
        assert any(words in what for _, what in check.check(events, notes).violations), (kind, words)


def test_loops_that_break_with_a_borrowed_state_leave_a_right_snapshot(tmp_path):
    result = safeguards.run_job(tmp_path, seed=2, faults=1, attacks=lambda job: [job.break_while_borrowed])
    assert result["problems"] == [] and result["counts"]["exported states"] == 1
