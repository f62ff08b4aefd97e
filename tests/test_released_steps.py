"""Steps that 0.3.0 has logged replay with their saved hashes, although `apply` now treats the like otherwise."""

import math

import lightning
import pytest
import torch

import instep.torch
from harness import await_flag, log
from harness.cluster import command_for
from instep.lightning import InstepStrategy
from released_archives import Release

pytestmark = pytest.mark.timeout(600)

RELEASE = Release("9aeb2be8", "").checkout / ".venv/bin"
SAVED, LAST = 6, 8


def wait_to_be_killed(job):
    if job.applied == SAVED and job.flush():
        log("saved")
        await_flag("go")


def keep_a_nan():
    model, norms = torch.nn.Linear(2, 1), []

    def on_apply(update):
        norms.append(job.grad_norm)
        log("applied", step=update.step, replayed=update.replayed)

    options = {"extra_state": {"norms": norms}, "on_apply": on_apply, "clip_grad_norm": 1}
    with instep.torch.join(model, torch.optim.SGD(model.parameters(), 0.1), global_batch=1, **options) as job:
        for step in job.steps(LAST):
            model(torch.full((2,), math.nan if step.number == 3 else 1.0)).sum().backward()
            step.advance()
            wait_to_be_killed(job)
    log("ended", step=job.applied)


def observe_and_clip():
    class Model(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.line = torch.nn.Linear(32, 100)

        def training_step(self, batch):
            return self.line(batch).square().mean()

        def on_train_batch_end(self, *_):
            wait_to_be_killed(self.trainer.strategy.job)

        def on_before_optimizer_step(self, _):
            self.log("largest", self.line.weight.grad.max())

        def configure_optimizers(self):
            optimizer = instep.torch.AdamW(self.parameters())
            return [optimizer], [torch.optim.lr_scheduler.StepLR(optimizer, 1, 0.5)]

    def on_apply(update):
        log("applied", step=update.step, replayed=update.replayed)

    lightning.seed_everything(0)
    options = {"logger": False, "enable_checkpointing": False, "accelerator": "cpu", "gradient_clip_val": 0.01}
    trainer = lightning.Trainer(strategy=InstepStrategy(on_apply=on_apply), max_steps=LAST, **options)
    trainer.fit(Model(), torch.utils.data.DataLoader(torch.randn(16, 32), 4))
    log("ended", step=trainer.global_step)


@pytest.mark.parametrize("program", [keep_a_nan, observe_and_clip])
def test_a_killed_job_goes_on(cluster, program):
    job = cluster.dir / "job"
    flags = ["--workers", "1", "--dir", str(job), "--patience", "300", "--save", "log"]
    command = [str(RELEASE / "python"), *command_for(program, {})[-2:]]
    old = cluster.spawn("release", [str(RELEASE / "instep"), "run", *flags, "--", *command])
    cluster.wait_events("saved", 1, timeout=200)
    old.kill()
    cluster.flag("go")
    cluster.finish(cluster.host(program, dir=job, patience=300))
    assert cluster.events("applied", step=3, replayed=True)
    assert [end.step for end in cluster.events("ended")] == [LAST]
