"""A trainer's worker that comes when the job has finished, and its members have left."""

import pytest
import torch

from harness import await_flag, local_rank, log, wait_until

lightning = pytest.importorskip("lightning")


class StillWaiting(AssertionError):
    pass


def train(stops_early: bool) -> None:
    from instep.lightning import InstepStrategy

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.layer = torch.nn.Linear(1, 1)

        def training_step(self, batch):
            return self.layer(batch).mean()

        def on_train_epoch_end(self):
            self.trainer.should_stop = stops_early

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 0.1)

    if local_rank() == 2:
        await_flag("late")
    options = {"accelerator": "cpu", "logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
    trainer = lightning.Trainer(strategy=InstepStrategy(global_batch=2), max_epochs=1 + stops_early, **options)
    trainer.fit(Module(), torch.utils.data.DataLoader(torch.ones(6, 1)))
    log("finished", step=trainer.global_step)


STOPS = pytest.mark.xfail(raises=StillWaiting, reason="journal/bugs/joiner-after-an-early-stop.md")


@pytest.mark.parametrize("stops_early", [False, pytest.param(True, marks=STOPS)])
def test_a_late_worker_finishes_although_it_is_below_the_minimum(cluster, stops_early):
    host = cluster.host(train, 3, {"stops_early": stops_early}, min_workers=2, patience=600)
    cluster.wait_events("finished", 2, 200, step=3)
    wait_until(lambda: "has 0 members" in host.output(), "the members to leave")
    cluster.flag("late")
    waits = "for its next step; the job is waiting for workers"
    since = len(host.output())
    wait_until(lambda: not host.running or waits in host.output()[since:], "the late worker", 120)
    if host.running:
        raise StillWaiting
    cluster.finish()
    assert len(cluster.events("finished", step=3)) == 3
