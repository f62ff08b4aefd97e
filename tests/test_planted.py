"""`make planted` is too slow to run with the tests, but its bugs must not fall out of step with the code."""

import pytest

from planted.bugs import BUGS
from planted.edits import Bug
from planted.scratch import ROOT, edited


@pytest.mark.parametrize("bug", BUGS, ids=lambda bug: bug.name)
def test_a_bug_can_still_be_planted(bug: Bug) -> None:
    assert edited(bug.edits)


def test_every_script_that_must_catch_a_bug_exists() -> None:
    scripts = "".join(path.read_text() for path in ROOT.glob("crates/sim/tests/scripts/**/*.rs"))
    assert [bug.script for bug in BUGS if bug.script and f"fn {bug.script}(" not in scripts] == []
