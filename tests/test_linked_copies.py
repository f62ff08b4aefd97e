"""A copy of a `--dir` that is made of hard links, as by `cp -al` or a tool for backups."""

import os
import shutil

import pytest

from chronicle import kill
from test_fork import BATCH, exported, files_in, old_job, train, weights_after


def expect_to_go_on(cluster, folder, step):
    cluster.finish(cluster.host(train, 1, {"until": step}, dir=folder))
    assert exported(cluster, "--dir", folder)[::2] == (step, weights_after(range(step * BATCH)))


@pytest.mark.parametrize("runs", ["original", "copy"])
def test_a_run_in_one_leaves_the_other_as_it_is(cluster, runs):
    original, copy = old_job(cluster), cluster.dir / "copy"
    shutil.copytree(original, copy, copy_function=os.link)
    running, resting = (original, copy) if runs == "original" else (copy, original)
    before = files_in(resting)
    expect_to_go_on(cluster, running, 60)
    assert exported(cluster, "--dir", resting)[::2] == (17, weights_after(range(17 * BATCH)))
    assert files_in(resting) == before
    expect_to_go_on(cluster, resting, 20)
    expect_to_go_on(cluster, running, 63)


def test_a_job_that_was_paused_for_the_copy_leaves_it_whole(cluster):
    host, copy = cluster.host(train, 1, {"compute_s": 0.01}, keep_every=5, keep_last=1), cluster.dir / "copy"
    cluster.wait_events("receipt", step=12)
    host.pause()
    last = cluster.events("receipt")[-1].step
    shutil.copytree(host.dir, copy, copy_function=os.link)
    host.resume()
    cluster.wait_events("receipt", step=last + 60)
    kill(host)
    expect_to_go_on(cluster, copy, last + 20)
