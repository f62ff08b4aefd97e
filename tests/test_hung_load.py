"""A joiner that hangs while it loads the state is killed, and started again."""

import time

import pytest

import instep
from harness import first_to, host_name, log
from instep import _native

pytestmark = pytest.mark.timeout(600)


class Stuck:
    def state_dict(self):
        return {}

    def load_state_dict(self, _):
        if (host_name(), _native.place_in_group()[0]) == ("host-1", 1) and first_to("hang"):
            time.sleep(3600)


def train():
    with instep.join(Stuck(), id, batch=1, timeout=40) as job:
        for step in job.steps():
            time.sleep(0.5)
            if step.advance():
                log("advanced")


def test_a_group_that_hangs_in_its_load_is_started_again(cluster):
    cluster.coordinator(patience=300)
    cluster.host(train)
    cluster.wait_committed(3)
    joiner = cluster.host(train, processes=2, restarts=1)
    cluster.wait_events("advanced", host="host-1", timeout=300)
    assert "killing the worker" in joiner.output()
