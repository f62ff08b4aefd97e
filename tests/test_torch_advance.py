"""The PyTorch adapter under `advance`: the same mathematics as `commit`, also through steps that are given up."""

import hashlib

import pytest
import torch
from torch.utils.data import DataLoader

import instep.torch
from harness import await_flag, log
from scenario import with_store
from test_advance import AHEAD, GATE, WARNING, steps_pending
from torch_churn import leaves

DATA = torch.randn(1000, 4, generator=torch.Generator().manual_seed(0))


def train(until: int, finish: str = "advance", gated: bool = False) -> None:
    torch.manual_seed(0)
    model = torch.nn.Sequential(torch.nn.Linear(4, 4), torch.nn.BatchNorm1d(4), torch.nn.Linear(4, 1))
    optimizer = torch.optim.AdamW(model.parameters())
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
    with instep.torch.join(
        model,
        optimizer,
        scheduler=scheduler,
        batch=8,
        clip_grad_norm=0.1,
        on_apply=lambda update: log("applied", step=update.step),
        on_commit=lambda receipt: log("receipt", step=receipt.step, samples=receipt.samples),
    ) as job:
        sampler = instep.torch.Sampler(job, len(DATA))
        for step, batch in sampler.steps(DataLoader(DATA, batch_sampler=sampler, num_workers=1), until):
            if gated and step.number > GATE:
                await_flag("go")
            assert torch.equal(batch, DATA[[sampler.index(position) for position in step.samples]])
            (model(batch) - batch.sum(1, keepdim=True)).square().mean().backward()
            getattr(step, finish)()
    state = leaves({"model": model.state_dict(), "optimizer": optimizer.state_dict(), "rate": scheduler.get_last_lr()})
    values = sorted((key, value.tolist() if torch.is_tensor(value) else value) for key, value in state.items())
    log("ended", digest=hashlib.sha1(repr(values).encode()).hexdigest(), outcome=job.outcome, committed=job.committed)


def test_after_steps_are_given_up_the_model_is_that_of_a_run_that_only_commits(cluster):
    """One worker takes each step, so both runs have the same samples and the same sums."""
    cluster.coordinator(**with_store(cluster))
    old = cluster.host(train, args={"until": AHEAD, "gated": True})
    with steps_pending(cluster, workers=1):
        old.pause()
    cluster.finish(cluster.host(train, args={"until": GATE + 3}))
    old.resume()
    cluster.finish()
    assert WARNING in old.output()
    receipts = cluster.events("receipt")
    assert [sample for receipt in receipts for sample in receipt.samples] == list(range(8 * AHEAD))

    cluster.finish(cluster.host(train, args={"until": AHEAD, "finish": "commit"}, join=None, listen=None))
    _, woken, undisturbed = cluster.events("ended")
    assert (woken.digest, woken.outcome, woken.committed) == (undisturbed.digest, "finished", AHEAD)


def test_on_commit_cannot_change_the_model_unnoticed():
    model = torch.nn.Linear(2, 1)

    def on_commit(receipt):
        with torch.no_grad():
            model.weight += 1

    def run():
        with instep.torch.join(model, torch.optim.SGD(model.parameters()), batch=1, on_commit=on_commit) as job:
            for step in job.steps(until=1):
                step.advance()

    with pytest.raises(instep.UsageError, match="weight was changed"):
        run()
