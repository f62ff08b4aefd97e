"""A worker under Lightning, before the job has given it a rank."""

import csv
import os
from unittest import mock

import lightning
import pytest
from lightning.pytorch.callbacks import EarlyStopping
from lightning.pytorch.loggers import CSVLogger
from lightning.pytorch.utilities import rank_zero_only
from torch.utils.data import DataLoader, DistributedSampler

import instep
from in_process import run_here
from instep.lightning import InstepStrategy
from test_trainers_together import ROWS, Line, fit, in_the_clusters_folder, out  # noqa: F401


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


def test_only_a_new_job_has_a_sanity_check(cluster):
    class Module(Line):
        def on_validation_end(self):
            if self.trainer.is_global_zero or self.global_rank == 0:
                saved.append(self.global_step)

    saved = []
    for _ in range(2):
        run_here(cluster, lambda: trainer_of(0).fit(Module(), DataLoader(ROWS, 8), DataLoader(ROWS, 32)))
    assert saved == [0, 4, 4]


def score_on_rank_zero(cluster, local_rank, hook):
    def score(module):
        scores.append(module.trainer.strategy.broadcast("score" if module.trainer.is_global_zero else None))

    scores, module = [], type("Module", (Line,), {hook: score})()
    run_here(cluster, lambda: trainer_of(local_rank).fit(module, DataLoader(ROWS, 8), DataLoader(ROWS, 32)))
    assert scores == ["score"] * 2, "nobody has computed the score"


@pytest.mark.parametrize("hook", ["on_validation_start", "on_validation_epoch_end"])
def test_the_sanity_check_has_a_rank_zero(cluster, hook):
    score_on_rank_zero(cluster, 0, hook)


@pytest.mark.parametrize(("local_rank", "hook"), [(0, "on_validation_end"), (1, "on_validation_epoch_end")])
def test_every_sanity_check_has_a_rank_zero_in_every_hook(cluster, local_rank, hook):
    score_on_rank_zero(cluster, local_rank, hook)


def test_the_sanity_check_saves_a_checkpoint_as_stock_lightning_does(cluster):
    class Module(Line):
        def on_validation_epoch_end(self):
            self.trainer.save_checkpoint(out() / f"{self.global_step}.ckpt")

    run_here(cluster, lambda: trainer_of(0).fit(Module(), DataLoader(ROWS, 8), DataLoader(ROWS, 32)))
    assert sorted(path.name for path in out().glob("*.ckpt")) == ["0.ckpt", "4.ckpt"]


def test_a_script_may_make_a_distributed_sampler_before_fit_and_in_the_setup_of_a_test(cluster):
    class Module(Line):
        def setup(self, stage):
            self.sampler = sampler_of(self)

        def test_dataloader(self):
            return DataLoader(ROWS, 8, sampler=self.sampler)

        def test_step(self, batch):
            self.log("rows", float(len(batch)), reduce_fx="sum")

    trainer = trainer_of(1)
    sampler = DistributedSampler(ROWS, trainer.world_size, trainer.global_rank)
    run_here(cluster, lambda: trainer.fit(Module(), DataLoader(ROWS, 8, sampler=sampler)))
    # As on a worker that has not ended as the writer.
    trainer.strategy.global_rank = 1
    assert trainer.test(Module(), verbose=False) == [{"rows": 32}]


class Baseline(Line):
    def __init__(self, saved):
        super().__init__()
        self.save = saved.append

    def on_validation_end(self):
        rank_zero_only(self.save)(self.global_step)


@pytest.mark.parametrize("local_rank", [0, 1])
def test_a_validation_before_fit_may_not_ask_for_its_rank(local_rank):
    trainer = trainer_of(local_rank)
    trainer.validate(module := Baseline([]), DataLoader(ROWS, 32), verbose=False)
    with pytest.raises(instep.UsageError, match="validate_first=True"):
        trainer.fit(module, DataLoader(ROWS, 8))


def test_validate_first_validates_the_first_weights_once(cluster):
    def run(epochs):
        options = {"strategy": InstepStrategy(validate_first=True), "logger": CSVLogger(out(), "", "logs")}
        fit(Baseline(saved), max_epochs=epochs, **options)

    saved = []
    for epochs in 1, 2:
        run_here(cluster, run, {"epochs": epochs})
    first, *_ = csv.DictReader((out() / "logs/metrics.csv").read_text().splitlines())
    assert saved == [0, 4, 4, 8]
    assert (first["step"], float(first["val"])) == ("0", pytest.approx(Line().training_step(ROWS).item()))


def test_early_stopping_does_not_count_validate_first(cluster):
    class Module(Line):
        def validation_step(self, batch):
            self.log("val", 20.0 - self.global_step if self.global_step else 1.0)

    options = {"strategy": InstepStrategy(validate_first=True), "val_check_interval": 0.5}
    assert run_here(cluster, lambda: fit(Module(), EarlyStopping("val", patience=2), **options).global_step) == 12
