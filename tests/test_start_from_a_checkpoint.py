"""`start_step` and `start_cursor`: a new job goes on from a checkpoint that the program has loaded."""

import os

import numpy as np
import pytest
import torch

import instep
import instep.torch
from chronicle import kill
from harness import log, wait_until
from test_fork import BATCH, exported, train, weights_after


@pytest.mark.parametrize("has_store", [False, True])
def test_a_fleet_begins_at_the_checkpoints_step_and_then_resumes_from_its_own(cluster, has_store):
    coordinator = cluster.coordinator(store=cluster.store() if has_store else None, keep_every=10)
    hosts = [cluster.host(train, args={"start_step": 1003, "compute_s": 0.02}) for _ in range(2)]
    status = cluster.wait_committed(1021)
    assert status["kept"][:2] == [1010, 1020] and status["samples"] == status["committed"] * BATCH
    assert min(receipt.step for receipt in cluster.events("receipt")) == 1004
    kill(*hosts, coordinator)
    cluster.coordinator(store=cluster.store() if has_store else None, dir=coordinator.dir, listen=coordinator.address)
    until = max(receipt.step for receipt in cluster.events("receipt")) + 50
    args = {"start_step": 7, "until": until}
    cluster.finish(*[cluster.host(train, args=args, dir=host.dir) for host in hosts])
    assert [ended.w for ended in cluster.events("ended")] == [weights_after(range(1003 * BATCH, until * BATCH))] * 2


def train_from_a_cursor(**options):
    train(start_cursor=instep.Cursor(100, [range(90, 93)], [range(105, 110)]), **options)


@pytest.mark.parametrize("step", [0, 20])
def test_a_cursors_owed_samples_come_first_and_its_skipped_ones_never(cluster, step):
    cluster.finish(host := cluster.host(train_from_a_cursor, 2, {"start_step": step, "samples": 120}))
    expected = weights_after([*range(90, 93), *range(100, 105), *range(110, 120)])
    assert exported(cluster, "--dir", host.dir)[::2] == (step + 3, expected)


def test_a_job_that_is_killed_before_its_first_step_still_begins_there(cluster):
    host = cluster.host(train, args={"start_step": 50, "compute_s": 600})
    wait_until(lambda: "from step 51" in host.output(), "the first attempt")
    kill(host)
    cluster.finish(cluster.host(train, args={"start_step": 50, "until": 52}, dir=host.dir))
    assert cluster.events("ended")[0].w == weights_after(range(50 * BATCH, 52 * BATCH))


def crash_before_the_first_step(start_step):
    with instep.join(
        {"w": np.ones(3, np.int64), "ballast": np.arange(0)}, id, global_batch=BATCH, start_step=start_step
    ):
        os._exit(1)


@pytest.mark.parametrize("has_store", [False, True])
@pytest.mark.parametrize("start", [0, 4, 8, 11])
def test_a_run_that_commits_no_step_leaves_the_next_to_begin_with_its_own_checkpoint(cluster, has_store, start):
    options = {"dir": cluster.dir / "job", "store": cluster.store() if has_store else None, "keep_every": 4}
    assert cluster.host(crash_before_the_first_step, args={"start_step": 8}, restarts=0, **options).wait() != 0
    cluster.finish(cluster.host(train, args={"start_step": start, "until": 14}, **options))
    assert cluster.events("ended")[0].w == weights_after(range(start * BATCH, 14 * BATCH))
    if start <= 8:
        assert exported(cluster, "--dir", options["dir"], "--step", 8)[2] == weights_after(
            range(start * BATCH, 8 * BATCH)
        )


def test_a_fleet_does_not_train_from_the_checkpoint_of_a_failed_first_try_unless_it_is_told_to(cluster):
    cluster.coordinator(store=cluster.store())
    assert cluster.host(crash_before_the_first_step, args={"start_step": 8}, restarts=0).wait() != 0
    other = cluster.host(train, args={"start_step": 4, "until": 9}, restarts=0)
    assert other.wait() != 0 and "--mended 0" in other.output()
    cluster.finish(cluster.host(train, args={"start_step": 4, "until": 9}, mended=0))
    assert [receipt.step for receipt in cluster.events("receipt")] == [9]


@pytest.mark.parametrize(
    ("options", "words"),
    [
        ({"start_step": 5}, "give that as start_cursor"),
        ({"start_step": -1}, "start_step is -1"),
        ({"start_cursor": instep.Cursor(5, [range(4, 6)])}, "has not been dealt"),
        ({"start_cursor": instep.Cursor(5, [[1, 2]])}, "as ranges"),
    ],
)
def test_mistakes_are_refused(options, words):
    with pytest.raises(instep.UsageError, match=words):
        instep.join({}, id, batch=1, **options)


def build():
    torch.manual_seed(0)
    model = torch.nn.Linear(2, 1)
    optimizer = torch.optim.AdamW(model.parameters(), lr=0.1)
    return model, optimizer, torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 20)


def backward(model, samples):
    model(torch.tensor([[sample % 7, 1.0] for sample in samples])).square().mean().backward()


def train_plainly(steps):
    model, optimizer, scheduler = parts = build()
    for step in range(steps):
        backward(model, range(4 * step, 4 * step + 4))
        optimizer.step()
        scheduler.step()
        optimizer.zero_grad()
    return parts


def go_on_with_instep(checkpoint, until):
    model, optimizer, scheduler = parts = build()
    for part, saved in zip(parts, torch.load(checkpoint), strict=True):
        part.load_state_dict(saved)
    with instep.torch.join(model, optimizer, scheduler=scheduler, global_batch=4, start_step=6) as job:
        for step in job.steps(until=until):
            backward(model, step.samples)
            step.advance()
    log("ended", weights=model.weight.tolist())


def test_a_pytorch_run_goes_on_with_its_optimizer_and_its_schedule(cluster):
    torch.save([part.state_dict() for part in train_plainly(6)], checkpoint := cluster.dir / "checkpoint.pt")
    for until in 9, 14:
        args = {"checkpoint": str(checkpoint), "until": until}
        cluster.finish(cluster.host(go_on_with_instep, args=args, dir=cluster.dir / "job"))
        assert cluster.events("ended")[-1].weights == train_plainly(until)[0].weight.tolist()
