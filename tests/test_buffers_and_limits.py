"""The memory of `step.buffer` after its step, and counts and limits that used to end a process without a word."""

import resource
import subprocess
import sys

import numpy as np
import pytest

import instep
from harness import INSTEP, local_rank, log


def test_a_buffer_of_an_earlier_try_shares_no_memory_with_a_later_one():
    results, kept = [], []
    with instep.join(
        {}, lambda update: results.append([update[name].tolist() for name in "ab"]), batch=1, local=[results]
    ) as job:
        for step in job.steps(until=2):
            step.submit("a", np.ones(2))
            buffer = step.buffer("b", 2)
            buffer.array[:] = 1
            for late in kept:
                late += 100
            if not kept:
                # Only a slice is left, as in a thread that is still at work.
                kept.append(buffer.array[1:])
                step.abort()
                continue
            buffer.submit()
            step.advance()
    assert results == [[[1, 1], [1, 1]]] * 2
    assert len(kept) == 1


def advance_with_an_unfilled_buffer():
    with instep.join({}, id, batch=1) as job:
        step = next(job.steps())
        if local_rank() == 0:
            step.abort()
        else:
            step.buffer("w", 4)
            with pytest.raises(instep.Refused):
                step.submit("count", 1, "sum").wait()
            log("ended", is_applied=step.advance())
        for step in job.steps(until=1):
            step.commit()


def test_a_refused_step_may_be_ended_with_a_buffer_that_was_never_submitted(cluster):
    cluster.run(advance_with_an_unfilled_buffer, hosts=1)
    assert [event.is_applied for event in cluster.events("ended")] == [False]


def ask_for_too_much(join, upcoming):
    resource.setrlimit(resource.RLIMIT_DATA, (2 << 30, 2 << 30))
    job = None
    try:
        with instep.join({}, id, **join) as job:
            next(job.steps())
            job.upcoming(upcoming)
    except instep.UsageError as error:
        log("refused", message=str(error))
    if job is None:
        # The launcher takes a worker that never joins for a mistake.
        instep.join({}, id, batch=1).close()


@pytest.mark.parametrize(
    ("join", "upcoming", "named"),
    [
        ({"batch": 2**31}, 0, "batch is"),
        ({"global_batch": 2**31}, 0, "global_batch gives"),
        ({"batch": 8}, 2**31, "k is"),
        ({"batch": 2**20}, 2**12, "k is"),
    ],
)
def test_a_count_that_is_far_too_large_is_a_usage_error(cluster, join, upcoming, named):
    cluster.finish(cluster.host(ask_for_too_much, args={"join": join, "upcoming": upcoming}))
    assert cluster.events("refused")[0].message.startswith(named)


def test_a_batch_of_any_size_will_do_for_a_few_samples():
    with instep.join({}, id, batch=2**31, samples=3) as job:
        assert next(job.steps()).samples == [0, 1, 2]


def test_a_limit_on_the_size_of_files_is_named(cluster):
    limited = ["sh", "-c", 'ulimit -c 0; ulimit -f 100000000; exec "$@"', "sh"]
    run = [INSTEP, "run", "--workers", "1", "--dir", str(cluster.dir / "job"), "--", sys.executable, "-c", ""]
    result = subprocess.run(limited + run, env=cluster.env, capture_output=True, text=True, timeout=60)
    assert result.returncode > 0
    assert "the limit on the size of files" in result.stderr
