"""A checkpoint is due while `flush` can't confirm the state, as on a sole survivor or in a dispute."""

import contextlib
from pathlib import Path
from unittest import mock

import pytest
import torch
import transformers
from lightning.pytorch.callbacks import EarlyStopping, ModelCheckpoint

import instep.torch
import instep.transformers
from harness import log
from in_process import Killed, run_here
from instep._trainers.drafts import Draft
from instep._trainers.run import Run
from instep.lightning import InstepStrategy
from test_trainers_together import Line, die_once, fit, in_the_clusters_folder, out, run_on_two, steps_in  # noqa: F401
from test_transformers import ALONE, make_trainer

pytestmark = pytest.mark.timeout(900)


@contextlib.contextmanager
def unconfirmed(step, attempts):
    """`flush` fails after this step, until so many attempts at the next have been offered."""
    offers = []

    def flush(job, stock=instep.torch.Job.flush):
        return stock(job) and (job.applied != step or len(offers) > attempts)

    def between_steps(run, is_writer, stock=Run._between_steps):
        offers.extend([step] * (run.job.applied == step))
        stock(run, is_writer)

    with mock.patch.object(instep.torch.Job, "flush", flush), mock.patch.object(Run, "_between_steps", between_steps):
        yield


class BestAtStep8(Line):
    def validation_step(self, batch):
        self.log("val", abs(self.global_step - 8.0))


def test_the_checkpoint_of_an_early_stop_is_saved_once_it_is_confirmed(cluster):
    best = ModelCheckpoint(out() / "best", "{step}", "val")
    with unconfirmed(8, 1):
        run_here(cluster, lambda: fit(BestAtStep8(), best, EarlyStopping("val", stopping_threshold=1)))
    assert steps_in(out() / "best") == {Path(best.best_model_path).name: 8}


def test_a_checkpoint_that_the_next_step_confirms_has_its_own_steps_weights(cluster):
    with unconfirmed(8, 9):
        run_here(cluster, lambda: fit(BestAtStep8(), ModelCheckpoint(out() / "best", "{step}", "val")))
    assert steps_in(out() / "best") == {"step=8.ckpt": 8}
    stock = fit(Line(), max_epochs=2, is_stock=True).lightning_module.state_dict()
    torch.testing.assert_close(torch.load(out() / "best/step=8.ckpt")["state_dict"], stock)


def test_a_checkpoint_that_is_never_confirmed_is_missed_aloud_and_replaces_none(cluster):
    with unconfirmed(8, 9), unconfirmed(9, 9), pytest.warns(UserWarning, match="step 8 in .*best may be missing"):
        run_here(cluster, lambda: fit(BestAtStep8(), ModelCheckpoint(out() / "best", "{step}", "val")))
    assert steps_in(out() / "best") == {"step=4.ckpt": 4}


def test_a_checkpoint_whose_writer_is_lost_before_the_rename_is_missed_aloud_and_is_not_the_best(cluster):
    def run():
        return fit(BestAtStep8(), ModelCheckpoint(out() / "best", "{step}", "val")).checkpoint_callback

    def publish(draft, *args, stock=Draft.publish, **options):
        if draft.step == 8:
            raise Killed
        return stock(draft, *args, **options)

    with unconfirmed(8, 9), mock.patch.object(Draft, "publish", publish):
        assert run_here(cluster, run) is None
    with pytest.warns(UserWarning) as caught:
        assert run_here(cluster, run).best_model_path == str(out() / "best/step=4.ckpt")
    assert sum("checkpoint of step 8 in" in str(it.message) for it in caught) == 1
    assert [it.name for it in (out() / "best").glob("*.ckpt")] == ["step=4.ckpt"]
    (out() / "best/step=4.ckpt").unlink()
    with pytest.warns(UserWarning, match="step=4.ckpt, is missing"):
        assert run_here(cluster, run).best_model_path == ""


class SecondBestAtStep12(Line):
    def validation_step(self, batch):
        self.log("val", abs(self.global_step - 9.0))


@contextlib.contextmanager
def lost_in_its_rename(step, *, has_renamed):
    def publish(draft, *args, stock=Draft.publish, **options):
        if draft.step != step or has_renamed:
            is_published = stock(draft, *args, **options)
        if draft.step == step:
            raise Killed
        return is_published

    with unconfirmed(step, 9), mock.patch.object(Draft, "publish", publish):
        yield


@pytest.mark.parametrize("fate", ["unconfirmed", "lost", "lost after its rename"])
@pytest.mark.parametrize("filename", ["{step}", "best"])
def test_the_best_checkpoint_is_the_best_of_those_that_were_saved(cluster, fate, filename):
    def run():
        return fit(SecondBestAtStep12(), ModelCheckpoint(out() / "best", filename, "val")).checkpoint_callback

    if fate != "unconfirmed":
        with lost_in_its_rename(8, has_renamed=fate != "lost"):
            assert run_here(cluster, run) is None
    with unconfirmed(8, 9), unconfirmed(9, 9), pytest.warns(UserWarning, match="step 8 in .*best may be missing"):
        callback = run_here(cluster, run)
    step = 8 if fate == "lost after its rename" else 12
    assert steps_in(out() / "best")[Path(callback.best_model_path).name] == step
    assert callback.best_model_score == abs(step - 9)


def leave_step_8_out():
    best = ModelCheckpoint(out() / "best", "{step}", "val")
    with unconfirmed(8, 9), unconfirmed(9, 9):
        fit(SecondBestAtStep12(), best)
    log("end", best=Path(best.best_model_path).name)


def test_all_members_take_a_checkpoint_back_that_is_left_out(cluster):
    cluster.finish(cluster.host(leave_step_8_out, 2, min_workers=2, patience=600))
    assert [it.best for it in cluster.events("end")] == ["step=12.ckpt"] * 2
    assert steps_in(out() / "best") == {"step=12.ckpt": 12}


@pytest.mark.parametrize("fate", ["unconfirmed", "lost", "lost after its rename"])
def test_so_is_the_trainers(cluster, fate):
    def train():
        settings = {"max_steps": 6, "eval_steps": 2, "save_steps": 2, "warmup_steps": 0, "save_total_limit": 1}
        settings |= {"load_best_model_at_end": True, "metric_for_best_model": "step"}
        trainer = make_trainer(instep.transformers.Trainer, out(), settings)
        trainer.compute_metrics = lambda _: {"step": -abs(trainer.state.global_step - 4.5)}
        trainer.train()
        return Path(trainer.state.best_model_checkpoint).name, trainer.state.best_metric

    if fate != "unconfirmed":
        with lost_in_its_rename(4, has_renamed=fate != "lost"):
            assert run_here(cluster, train, env=ALONE) is None
    with unconfirmed(4, 9), unconfirmed(5, 9):
        best = run_here(cluster, train, env=ALONE)
    assert best == (("checkpoint-4", -0.5) if fate == "lost after its rename" else ("checkpoint-6", -1.5))


def test_fit_does_not_return_without_its_last_checkpoint(cluster):
    def run():
        return fit(Line(), ModelCheckpoint(out() / "last", "{step}"), max_epochs=1)

    with unconfirmed(4, 9), pytest.raises(instep.Error, match="checkpoint of step 4"):
        run_here(cluster, run)
    run_here(cluster, run)
    assert steps_in(out() / "last") == {"step=4.ckpt": 4}


def lose_the_other_before_its_hash(step):
    def on_apply(update):
        if update.step == step and module.global_rank:
            die_once()

    module, best = BestAtStep8(), ModelCheckpoint(out() / "best", "{step}", "val", save_last=True)
    fit(module, best, strategy=InstepStrategy(on_apply=on_apply, local=[on_apply]))
    log("end", best=Path(best.best_model_path).name)


@pytest.mark.parametrize(("step", "restarts"), [(8, 0), (8, 1), (12, 0)])
def test_a_sole_survivor_saves_its_checkpoints(cluster, step, restarts):
    cluster.host(lose_the_other_before_its_hash, 2, {"step": step}, min_workers=1 + restarts, restarts=restarts).wait(
        600
    )
    assert {it.best for it in cluster.events("end")} == {"step=8.ckpt"}
    assert steps_in(out() / "best")["step=8.ckpt"] == 8


@pytest.mark.parametrize("best", [2, 3])
def test_the_trainer_ends_with_a_best_model_that_was_confirmed_late(cluster, best):
    def train(kind):
        settings = {"max_steps": 3, "eval_steps": 1, "save_steps": 1, "warmup_steps": 0, "save_total_limit": 1}
        settings |= {"load_best_model_at_end": True, "metric_for_best_model": "step"}
        trainer = make_trainer(kind, out() / kind.__module__, settings)
        trainer.compute_metrics = lambda _: {"step": -abs(trainer.state.global_step - best)}
        trainer.train()
        return Path(trainer.state.best_model_checkpoint).name, trainer.model.state_dict()

    with unconfirmed(best, 1):
        name, weights = run_here(cluster, lambda: train(instep.transformers.Trainer), env=ALONE)
    assert name == f"checkpoint-{best}"
    torch.testing.assert_close(weights, train(transformers.Trainer)[1], atol=1e-4, rtol=0)
