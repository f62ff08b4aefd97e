"""A worker under Lightning, before the job has given it a rank."""

import csv
import os
from unittest import mock

import lightning
import pytest
from lightning.pytorch.loggers import CSVLogger
from torch.utils.data import DataLoader, DistributedSampler

from in_process import run_here
from instep.lightning import InstepStrategy
from test_trainers_together import ROWS, Line, in_the_clusters_folder, out  # noqa: F401


def trainer_of(local_rank):
    with mock.patch.dict(os.environ, LOCAL_RANK=str(local_rank)):
        options = {"strategy": InstepStrategy(), "logger": CSVLogger(out(), "", "logs")}
        return lightning.Trainer(max_epochs=1, enable_checkpointing=False, enable_progress_bar=False, **options)


def sampler_of(module):
    return DistributedSampler(ROWS, module.trainer.world_size, module.global_rank)


def test_a_loader_that_is_sharded_by_rank_has_all_of_the_data(cluster):
    class Module(Line):
        def train_dataloader(self):
            return DataLoader(ROWS, 8, sampler=sampler_of(self))

        def val_dataloader(self):
            return DataLoader(ROWS[self.global_rank :: self.trainer.world_size])

    trainer = trainer_of(1)
    run_here(cluster, lambda: trainer.fit(Module()))
    assert (trainer.global_step, trainer.num_val_batches) == (4, [32])


@pytest.mark.xfail(
    reason="there the rank also says who writes", raises=pytest.RaisesExc(ValueError, match="Invalid rank"), strict=True
)
def test_setup_may_make_a_distributed_sampler(cluster):
    class Module(Line):
        def setup(self, stage):
            sampler_of(self)

    run_here(cluster, lambda: trainer_of(1).fit(Module(), DataLoader(ROWS, 8)))


def test_a_new_job_keeps_another_workers_baseline_and_no_earlier_experiment(cluster):
    def run(*trainers):
        for trainer in trainers:
            trainer.validate(Line(), DataLoader(ROWS, 32), verbose=False)
        trainers[-1].fit(Line(), DataLoader(ROWS, 8), DataLoader(ROWS, 32))
        return [row["step"] for row in csv.DictReader((out() / "logs/metrics.csv").read_text().splitlines())]

    assert run_here(cluster, lambda: run(trainer_of(0)), folder="earlier") == ["0", "3"]
    assert run_here(cluster, lambda: run(trainer_of(0), trainer_of(1))) == ["0", "3"]


def test_a_new_process_is_no_writer_in_its_sanity_check(cluster):
    class Module(Line):
        def on_validation_end(self):
            if self.trainer.is_global_zero or self.global_rank == 0:
                saved.append(self.global_step)

    saved = []
    for _ in range(2):
        run_here(cluster, lambda: trainer_of(0).fit(Module(), DataLoader(ROWS, 8), DataLoader(ROWS, 32)))
    assert saved == [4, 4]


def score_on_rank_zero(cluster, local_rank, hook):
    def score(module):
        scores.append(module.trainer.strategy.broadcast("score" if module.trainer.is_global_zero else None))

    scores, module = [], type("Module", (Line,), {hook: score})()
    run_here(cluster, lambda: trainer_of(local_rank).fit(module, DataLoader(ROWS, 8), DataLoader(ROWS, 32)))
    assert scores == ["score"] * 2, "nobody has computed the score"


@pytest.mark.parametrize("hook", ["on_validation_start", "on_validation_epoch_end"])
def test_the_sanity_check_has_a_rank_zero(cluster, hook):
    score_on_rank_zero(cluster, 0, hook)


@pytest.mark.xfail(
    reason="the rank also says who writes", raises=pytest.RaisesExc(AssertionError, match="nobody has"), strict=True
)
@pytest.mark.parametrize(("local_rank", "hook"), [(0, "on_validation_end"), (1, "on_validation_epoch_end")])
def test_every_sanity_check_has_a_rank_zero_in_every_hook(cluster, local_rank, hook):
    score_on_rank_zero(cluster, local_rank, hook)


def test_the_sanity_check_saves_no_checkpoint(cluster):
    class Module(Line):
        def on_validation_epoch_end(self):
            self.trainer.save_checkpoint(out() / f"{self.global_step}.ckpt")

    run_here(cluster, lambda: trainer_of(0).fit(Module(), DataLoader(ROWS, 8), DataLoader(ROWS, 32)))
    assert [path.name for path in out().glob("*.ckpt")] == ["4.ckpt"]
