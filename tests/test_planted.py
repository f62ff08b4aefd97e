"""`make planted` is too slow to run with the tests, but its bugs must not fall out of step with the code."""

import pytest

from planted.bugs import BUGS, Bug
from planted.scratch import edited


@pytest.mark.parametrize("bug", BUGS, ids=lambda bug: bug.name)
def test_a_bug_can_still_be_planted(bug: Bug) -> None:
    assert edited(bug.edits)
