"""A sample that crashes whichever worker reads it is named before the restarts are used up."""

import re

import pytest

import instep

BAD = 50


def train(pace):
    with instep.join({}, lambda update: None, **pace) as job:
        for step in job.steps():
            if BAD in step.samples:
                raise OSError("the file is truncated")
            step.advance()


@pytest.mark.parametrize(("workers", "pace"), [(3, {"batch": 4}), (3, {"global_batch": 6}), (1, {"batch": 4})])
def test_the_sample_is_named_from_the_third_crash_on(cluster, workers, pace):
    host = cluster.host(train, workers, {"pace": pace}, restarts=2)
    assert host.wait() == 1
    named = re.findall(r"(\d+) workers in a row have exited while they had the samples \[(\d+)\.\.(\d+)", host.output())
    assert any(exits == "3" and int(start) <= BAD < int(end) <= int(start) + 6 for exits, start, end in named)


def submit_twice():
    with instep.join({}, lambda update: None, batch=1) as job:
        for step in job.steps():
            step.submit("w", 1.0)
            step.submit("w", 1.0)
            step.advance()


def test_no_sample_is_named_for_workers_that_a_mismatch_has_ended(cluster):
    host = cluster.host(submit_twice, restarts=2)
    assert host.wait() == 1 and host.output().count("MismatchError") == 3
    assert "the samples" not in host.output()


def test_status_names_the_sample_after_the_hosts_have_gone(cluster):
    cluster.coordinator(store=cluster.store())
    assert cluster.host(train, 3, {"pace": {"batch": 4}}, restarts=2).wait() == 1
    start, end = re.search(r"WARNING .* the samples \[(\d+)\.\.(\d+)", cluster.attempt("status").stdout).groups()
    assert int(start) <= BAD < int(end) <= int(start) + 4
