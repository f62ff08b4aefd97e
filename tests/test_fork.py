"""Kept steps, `instep export --step` and `instep fork`, on real processes."""

import json
import os
import shutil
import time

import numpy as np
import pytest
import torch
from safetensors import safe_open

import instep
import instep.torch
from chronicle import kill
from harness import INSTEP, log, wait_until
from harness.store_proxy import StoreProxy

BATCH = 6


def train(until=None, samples=None, ballast=0, compute_s=0.0, commit_at=None, **options):
    """The state depends on every sample and on the order of the steps, but not on who computes them."""
    state = {"w": np.zeros(3, np.int64), "ballast": np.arange(ballast // 8)}

    def apply(update):
        state["w"] *= 31
        state["w"] += update["w"]

    def on_commit(receipt):
        skipped = [[each.start, each.stop] for each in receipt.cursor.skipped]
        log("receipt", step=receipt.step, samples=receipt.samples, skipped=skipped)

    with instep.join(state, apply, global_batch=BATCH, samples=samples, on_commit=on_commit, **options) as job:
        for step in job.steps(until=until):
            time.sleep(compute_s)
            step.submit("w", sum_of(step.samples), op="sum")
            (step.commit if step.number == commit_at else step.advance)()
        log("ended", step=job.applied, w=state["w"].tolist())


def sum_of(samples):
    return np.array([sum((sample + 1) ** power for sample in samples) for power in range(3)], np.int64)


def weights_after(samples):
    w, samples = np.zeros(3, np.int64), list(samples)
    for start in range(0, len(samples), BATCH):
        w = w * 31 + sum_of(samples[start : start + BATCH])
    return w.tolist()


def succeed(cluster, *arguments):
    result = cluster.command(*arguments)
    assert result.returncode == 0, result.stderr
    return result.stderr


def fail(cluster, *arguments):
    result = cluster.command(*arguments)
    assert result.returncode != 0, result.stderr
    return result.stderr


def exported(cluster, *source):
    """Returns the step, the cursor and the weights."""
    succeed(cluster, "export", *source, "--out", out := cluster.dir / "state.safetensors")
    with safe_open(out, "np") as file:
        return int(file.metadata()["step"]), json.loads(file.metadata()["cursor"]), file.get_tensor("w").tolist()


def files_in(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def old_job(cluster, has_store=False, **args):
    """A job that has ended at step 17 and keeps steps 10 and 15. Returns its directory or its store."""
    store = cluster.store() if has_store else None
    cluster.finish(host := cluster.host(train, 2, {"until": 17} | args, store=store, keep_every=5, keep_last=2))
    return store or host.dir


@pytest.mark.parametrize("has_store", [False, True])
def test_every_nth_step_is_kept_through_kills_and_without_the_flags(cluster, has_store):
    options = {"store": cluster.store() if has_store else None, "dir": cluster.dir / "job"}
    for flags, step in ({"keep_every": 4}, 9), ({}, 20):
        host = cluster.host(train, 2, {"compute_s": 0.01}, **options, **flags)
        wait_until(lambda step=step: any(it.step >= step for it in cluster.events("receipt")), f"step {step}")
        kill(host)
    until = max(receipt.step for receipt in cluster.events("receipt")) + 30
    cluster.finish(cluster.host(train, 1, {"until": until}, **options))
    source = ["--store", options["store"]] if has_store else ["--dir", options["dir"]]
    for step in range(4, until + 1, 4):
        cursor = {"next": step * BATCH, "owed": []}
        assert exported(cluster, *source, "--step", step) == (step, cursor, weights_after(range(step * BATCH)))


@pytest.mark.parametrize("has_store", [False, True])
def test_a_running_fleet_lists_its_kept_steps_and_is_forked_into_another(cluster, has_store):
    cluster.coordinator(store=cluster.store() if has_store else None, keep_every=10)
    hosts = [cluster.host(train, args={"compute_s": 0.02}) for _ in range(2)]
    assert cluster.wait_committed(35)["kept"][:3] == [10, 20, 30]
    assert "steps, from 10 to" in cluster.attempt("status").stdout
    assert exported(cluster, "--join", cluster.addresses(), "--step", 10)[2] == weights_after(range(60))
    new = cluster.dir / "new"
    place = ["--store", new.as_uri()] if has_store else ["--dir", new]
    succeed(cluster, "fork", "--join", cluster.addresses(), "--step", 20, *place)
    kill(*hosts, cluster.coordinators.pop())

    cluster.coordinator(init=False, dir=cluster.dir / "ledger", store=place[1] if has_store else None, min_workers=3)
    first = cluster.host(train, args={"until": 32}, **({} if has_store else {"dir": new}))
    cluster.finish(first, *[cluster.host(train, args={"until": 32}) for _ in range(2)])
    assert [ended.w for ended in cluster.events("ended")] == [weights_after(range(32 * BATCH))] * 3
    assert cluster.status()["kept"] == [20, 30]


@pytest.mark.parametrize(("had_store", "has_store"), [(False, False), (False, True), (True, False), (True, True)])
def test_a_fork_trains_on_every_sample_but_the_skipped_and_leaves_the_old_job_as_it_is(cluster, had_store, has_store):
    old, new = old_job(cluster, had_store), cluster.dir / "new"
    before = files_in(cluster.dir / "store" if had_store else old)
    place = ["--store", new.as_uri()] if has_store else ["--dir", new]
    command = ["fork", "--from", old, "--step", 10, "--skip-samples", "64:83", "--skip-samples", "140:150", *place]
    succeed(cluster, *command)
    assert exported(cluster, *place)[:2] == (10, {"next": 60, "owed": [], "skipped": [[64, 83], [140, 150]]})

    options = {"store": place[1], "takeover_wait": 1000} if has_store else {"dir": new}
    cluster.finish(host := cluster.host(train, 2, {"samples": 150}, **options))
    [ended, *_] = cluster.events("ended", host=host.name)
    assert ended.w == weights_after([*range(64), *range(83, 140)])
    assert {str(it.skipped) for it in cluster.events("receipt", host=host.name)} == {"[[64, 83], [140, 150]]"}
    assert f"has this fork already, and is at step {ended.step}" in succeed(cluster, *command)
    assert files_in(cluster.dir / "store" if had_store else old) == before


def test_mistakes_are_refused_before_anything_is_written(cluster):
    old, new = old_job(cluster), cluster.dir / "new"
    fork = ["fork", "--from", old, "--dir", new, "--step"]
    for command in fork, ["export", "--dir", old, "--out", new, "--step"]:
        assert "the kept steps are 10, 15. The newest snapshot is of step 17" in fail(cluster, *command, 5)
    assert "its cursor is at sample 60" in fail(cluster, *fork, 10, "--skip-samples", "30:60")
    assert "must be after the first" in fail(cluster, *fork, 10, "--skip-samples", "90:90")
    assert "no host has run in" in fail(cluster, "fork", "--from", cluster.dir, "--dir", new, "--step", 10)
    assert not new.exists()
    assert "holds another job" in fail(cluster, "fork", "--from", old, "--dir", old, "--step", 10)
    assert "trained on 10 of those samples" in succeed(cluster, *fork, 10, "--skip-samples", "50:70")
    assert "another fork" in fail(cluster, *fork, 15)


@pytest.mark.parametrize("has_store", [False, True])
def test_a_fork_that_was_killed_is_no_job_and_can_be_run_again(cluster, has_store):
    ballast = 150 << 20
    store, new = cluster.store(), cluster.dir / "new"
    cluster.finish(cluster.host(train, args={"until": 2, "ballast": ballast}, store=store))
    place = ["--store", new.as_uri()] if has_store else ["--dir", new]
    # Eight slices are read at a time, so the last two come long after the first.
    fork = cluster.spawn("fork", [INSTEP, "fork", "--from", f"{store}?delay_ms=1500", "--step", "2", *map(str, place)])
    wait_until(lambda: [*new.glob("data/*-g1-*"), *new.glob("pieces/snapshot-*")], "a slice")
    fork.kill()
    assert "no snapshot was found" in fail(cluster, "export", *place, "--out", cluster.dir / "none")
    succeed(cluster, "fork", "--from", store, "--step", 2, *place)
    if has_store:
        assert len(list(new.glob("data/*-g1-*"))) == 10
    options = {"store": place[1]} if has_store else {"dir": new}
    cluster.finish(cluster.host(train, args={"until": 4, "ballast": ballast}, **options))
    assert cluster.events("ended")[-1].w == weights_after(range(4 * BATCH))


@pytest.mark.parametrize("has_store", [False, True])
def test_no_new_job_begins_where_a_fork_was_killed_before_its_first_slice(cluster, has_store):
    store, new = cluster.store(), cluster.dir / "new"
    cluster.finish(cluster.host(train, args={"until": 2}, store=store))
    place = ["--store", new.as_uri()] if has_store else ["--dir", new]
    fork = cluster.spawn("fork", [INSTEP, "fork", "--from", f"{store}?delay_ms=1500", "--step", "2", *map(str, place)])
    wait_until(lambda: list(new.rglob("unfinished*")), "the mark")
    fork.kill()
    options = {"store": place[1]} if has_store else {"dir": new}
    host = cluster.host(train, args={"until": 4}, **options)
    wait_until(lambda: "holds a fork that is not complete" in host.output(), "the refusal")
    host.kill()
    succeed(cluster, "fork", "--from", store, "--step", 2, "--skip-samples", "12:20", *place)
    assert not list(new.rglob("unfinished*"))
    cluster.finish(cluster.host(train, args={"until": 4}, **options))
    assert cluster.events("ended")[-1].w == weights_after([*range(12), *range(20, 32)])


@pytest.mark.parametrize("has_store", [False, True])
def test_a_jobs_store_is_refused_as_a_directory_and_its_directory_as_a_store(cluster, has_store):
    old = old_job(cluster, has_store)
    folder = cluster.dir / "store" if has_store else old
    before, place = files_in(folder), ["--dir", folder] if has_store else ["--store", folder.as_uri()]
    assert "holds another job" in fail(cluster, "fork", "--from", old, "--step", 10, *place)
    assert files_in(folder) == before


def test_export_warns_of_a_later_snapshot_whose_records_are_lost(cluster):
    options = {"store": cluster.store(), "dir": cluster.dir / "job", "save": "snapshots"}
    store, backup = cluster.dir / "store", cluster.dir / "backup"
    export = ["export", "--store", options["store"], "--out", cluster.dir / "out"]
    cluster.finish(cluster.host(train, 1, {"until": 20}, **options))
    shutil.copytree(store, backup)
    cluster.finish(cluster.host(train, 1, {"until": 70}, **options))
    assert "warning" not in succeed(cluster, *export)
    shutil.rmtree(store / "records")
    # The job may exit before it has deleted the log of its last steps, which would make the warning an error.
    # The id of a segment, unlike a snapshot's, has its highest bit set.
    for path in list((store / "data").iterdir()):
        if int(path.name.split("-")[-2], 16) >> 63:
            path.unlink()
    shutil.copytree(backup, store, dirs_exist_ok=True)
    assert "warning: the store has data of step 70" in succeed(cluster, *export)


def test_a_backup_that_was_run_does_not_pass_for_the_newest_state(cluster):
    job, backup = old_job(cluster), cluster.dir / "backup"
    shutil.copytree(job, backup)
    cluster.finish(cluster.host(train, 1, {"until": 30}, dir=job))
    for _ in range(2):
        cluster.finish(cluster.host(train, 1, {"until": 17}, dir=backup))
    both = "--dir", job, "--dir", backup
    assert exported(cluster, *both)[0] == 30
    cluster.finish(cluster.host(train, 1, {"until": 25}, dir=backup))
    assert "two histories" in fail(cluster, "export", *both, "--out", cluster.dir / "out")


def test_a_url_is_not_taken_for_a_folder(cluster):
    url = (cluster.dir / "new").as_uri()
    for command in ["fork", "--from", cluster.dir, "--step", 1, "--dir"], ["export", "--dir", cluster.dir, "--out"]:
        assert "and not a URL" in fail(cluster, *command, url)
    assert "and not a URL" in fail(cluster, "run", "--workers", 1, "--dir", url, "--", "true")


def test_a_damaged_kept_step_is_put_back_in_the_store(cluster):
    cluster.coordinator(store=cluster.store(), keep_every=10)
    cluster.host(train, args={"compute_s": 0.02})
    cluster.wait_committed(21)
    [lost], [damaged] = [
        [path for path in cluster.dir.glob(f"store/data/*-s{step}-0*") if path.stat().st_size > 64] for step in (10, 20)
    ]
    lost.unlink()
    damaged.write_bytes(os.urandom(damaged.stat().st_size))
    wait_until(lambda: cluster.coordinators[0].output().count("back in the store") >= 2, "both repairs")
    for step in 10, 20:
        assert exported(cluster, "--store", cluster.store(), "--step", step)[2] == weights_after(range(step * BATCH))


def train_with_torch(until, lr):
    torch.manual_seed(0)
    model = torch.nn.Linear(2, 1)
    optimizer = torch.optim.Adam(model.parameters(), lr=lr)
    with instep.torch.join(model, optimizer, batch=2) as job:
        for step in job.steps(until=until):
            model(torch.tensor([[sample % 7, 1.0] for sample in step.samples])).square().mean().backward()
            step.advance()
    count = int(optimizer.state[model.weight]["step"])
    log("ended", weights=model.weight.tolist(), lr=optimizer.param_groups[0]["lr"], count=count)


def test_a_pytorch_fork_is_exact_and_can_adopt_a_lower_rate(cluster):
    cluster.finish(old := cluster.host(train_with_torch, args={"until": 12, "lr": 0.1}, keep_every=4))
    for name, lr, flags in ("same", 0.1, {}), ("lower", 0.01, {"adopt_settings": 4}):
        succeed(cluster, "fork", "--from", old.dir, "--step", 4, "--dir", cluster.dir / name)
        cluster.finish(cluster.host(train_with_torch, args={"until": 12, "lr": lr}, dir=cluster.dir / name, **flags))
    first, same, lower = cluster.events("ended")
    assert same.weights == first.weights != lower.weights
    assert (lower.lr, lower.count) == (0.01, 12)


@pytest.mark.parametrize("method", ["GET", "PUT"])
def test_a_fork_waits_for_a_store_that_is_slow_to_answer(cluster, method):
    old = cluster.s3()
    cluster.finish(cluster.host(train, args={"until": 2}, store=old))
    with StoreProxy(cluster) as proxy:
        proxy.fault = lambda asked, path: time.sleep(12 * (asked == method and "/data/" in path))
        succeed(cluster, "fork", "--from", old, "--step", 2, "--store", "s3://bucket/new")
        proxy.fault = lambda *_: None
        assert exported(cluster, "--store", "s3://bucket/new")[2] == weights_after(range(2 * BATCH))


def test_a_job_is_forked_within_a_bucket(cluster):
    old = cluster.s3()
    cluster.finish(cluster.host(train, args={"until": 7}, store=old, keep_every=5))
    succeed(cluster, "fork", "--from", old, "--step", 5, "--skip-samples", "30:60", "--store", f"{old}-fork")
    cluster.finish(cluster.host(train, args={"until": 8}, store=f"{old}-fork"))
    assert cluster.events("ended")[-1].w == weights_after([*range(30), *range(60, 78)])
