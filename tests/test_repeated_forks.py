"""A repeated `instep fork` succeeds only if the fork is known to go on from the old job's own state of that step."""

import shutil
import subprocess

import numpy as np
import pytest

import instep
from released_archives import AT_594FB2CB
from released_features import KEEP_EVERY, LAST, Job, start
from test_fork import fail, succeed
from test_released_features import unpack


def add(until, rate):
    state = {"w": np.zeros(1)}
    with instep.join(state, lambda update: np.add(state["w"], update["w"], out=state["w"]), batch=1) as job:
        for step in job.steps(until):
            step.submit("w", np.full(1, float(rate)))
            step.advance()


def train(cluster, name, until, rate=1):
    """It keeps the last two multiples of ten."""
    args = {"until": until, "rate": rate}
    cluster.finish(cluster.host(add, args=args, dir=cluster.dir / name, keep_every=10, keep_last=2, patience=60))


@pytest.mark.parametrize("is_retaken", [False, True])
@pytest.mark.parametrize("dropped_by", [["old"], ["fork"], ["old", "fork"]], ids="+".join)
def test_it_tells_the_histories_apart_after_the_step_is_dropped(cluster, dropped_by, is_retaken):
    old, command = cluster.dir / "old", ["fork", "--from", cluster.dir / "old", "--step", 20, "--dir"]
    train(cluster, "old", 10)
    shutil.copytree(old, cluster.dir / "backup")
    train(cluster, "old", 25)
    succeed(cluster, *command, cluster.dir / "fork")
    if is_retaken:
        shutil.rmtree(old)
        (cluster.dir / "backup").rename(old)
        train(cluster, "old", 25, rate=2)
    for name in dropped_by:
        train(cluster, name, 45)
    if is_retaken:
        assert "again" in fail(cluster, *command, cluster.dir / "fork")
    else:
        assert "has this fork already" in succeed(cluster, *command, cluster.dir / "fork")


def test_a_backup_from_after_the_step_has_the_same_history(cluster):
    old = cluster.dir / "old"
    command = ["fork", "--from", old, "--step", 20, "--dir", cluster.dir / "fork"]
    train(cluster, "old", 22)
    shutil.copytree(old, cluster.dir / "backup")
    train(cluster, "old", 25)
    succeed(cluster, *command)
    shutil.rmtree(old)
    (cluster.dir / "backup").rename(old)
    train(cluster, "old", 45, rate=2)
    assert "has this fork already" in succeed(cluster, *command)


def test_a_released_fork_is_confirmed_only_while_both_jobs_have_the_step(cluster):
    unpack(cluster, "kept", AT_594FB2CB)
    old = (cluster.dir / "host-0").rename(cluster.dir / "old")
    command = ["fork", "--from", old, "--step", str(KEEP_EVERY), "--dir", cluster.dir / "host-0"]
    subprocess.run([AT_594FB2CB.checkout / ".venv/bin/instep", *command], env=cluster.env, check=True)
    assert "has this fork already" in succeed(cluster, *command)
    start(cluster, Job(), LAST, keep_last=1)
    cluster.finish()
    assert "run it without this command" in fail(cluster, *command)
