"""A program that runs in pytest's own process can't take that process with it."""

import time

import pytest

import instep
from in_process import run_here


def test_a_job_that_is_left_open_fails_its_test_and_does_not_kill_pytest(cluster):
    with pytest.raises(AssertionError, match="left its job open"):
        run_here(cluster, lambda: instep.join({}, id, batch=1))
    # A worker whose agent is gone would have killed itself by now.
    time.sleep(0.5)
