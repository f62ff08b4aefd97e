"""What the trainers' workers must decide together, and again alike after a restart."""

import csv
import os
import random
import signal
import tempfile
import time
from pathlib import Path
from unittest import mock

import lightning
import pytest
import torch
import torchmetrics
import transformers
from lightning.pytorch.callbacks import Callback, EarlyStopping, ModelCheckpoint
from lightning.pytorch.loggers import CSVLogger
from lightning.pytorch.plugins import AsyncCheckpointIO, TorchCheckpointIO
from lightning.pytorch.utilities import rank_zero_only
from torch.nn import functional
from torch.utils.data import DataLoader

import instep.transformers
from harness import first_to, flagged, log
from in_process import Killed, run_here
from instep._trainers import meeting
from instep.lightning import InstepStrategy
from test_transformers import ALONE, make_trainer

pytestmark = pytest.mark.timeout(900)

ROWS = torch.randn(32, 3, generator=torch.Generator().manual_seed(0))


@pytest.fixture(autouse=True)
def in_the_clusters_folder(monkeypatch, cluster):
    monkeypatch.setattr(rank_zero_only, "rank", 0)
    monkeypatch.setenv("HARNESS_DIR", str(cluster.dir))


def out():
    return Path(os.environ["HARNESS_DIR"], "out")


def die_once():
    if first_to("kill"):
        os.kill(os.getpid(), signal.SIGKILL)


class Line(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        torch.manual_seed(0)
        self.line = torch.nn.Linear(3, 2)

    def training_step(self, batch):
        return self.line(batch).square().mean()

    def validation_step(self, batch):
        self.log("val", self.line(batch).square().mean())

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.02)


def fit(module, *callbacks, size=4, collate=None, is_stock=False, **options):
    """An epoch has four steps of eight samples."""
    options = {"max_epochs": 3, "logger": False, "enable_checkpointing": bool(callbacks)} | options
    options = {"strategy": "auto" if is_stock else InstepStrategy(), "accumulate_grad_batches": 8 // size} | options
    quiet = {"enable_progress_bar": False, "enable_model_summary": False, "num_sanity_val_steps": 0}
    trainer = lightning.Trainer(default_root_dir=out(), callbacks=list(callbacks), **quiet | options)
    trainer.fit(module, DataLoader(ROWS, size, collate_fn=collate), DataLoader(ROWS, 32))
    return trainer


def steps_in(folder):
    return {path.name: torch.load(path)["global_step"] for path in folder.iterdir()}


def run_on_two(cluster, program, **args):
    cluster.finish(cluster.host(program, 2, args, min_workers=2, restarts=1), timeout=600)
    return cluster.events("end")


def run_and_lose_one(cluster, program):
    cluster.coordinator(store=cluster.store())
    hosts = [cluster.host(program, 1, restarts=0) for _ in range(2)]
    assert [host.wait(600) for host in hosts].count(0) == 1
    (end,) = cluster.events("end")
    return end


class InCompany(Line):
    """It crawls until a second worker has joined."""

    def on_train_start(self):
        first_to("began") or first_to("joined")

    def on_train_batch_start(self, *_):
        self.trainer.strategy.job.excuse(600)
        deadline = time.monotonic() + 2**self.global_step
        while time.monotonic() < deadline and not flagged("joined"):
            time.sleep(0.05)


def die_in_the_last_save():
    class Dying(TorchCheckpointIO):
        def save_checkpoint(self, *args, **options):
            die_once()
            super().save_checkpoint(*args, **options)

    fit(InCompany(), plugins=[Dying()]).save_checkpoint(out() / "final.ckpt")
    log("end", files=steps_in(out()))


def test_another_host_saves_when_the_writer_is_lost_after_fit(cluster):
    assert run_and_lose_one(cluster, die_in_the_last_save).files == {"final.ckpt": 12}


def die_in_the_validation_that_stops():
    class Module(InCompany):
        def validation_step(self, batch):
            if self.global_step == 12 and self.trainer.is_global_zero:
                die_once()
            self.log("val", 1.0)

    trainer = fit(Module(), EarlyStopping("val", patience=2), max_epochs=9, logger=CSVLogger(out(), "", "logs"))
    log("end", step=trainer.global_step)


def test_a_survivor_logs_the_lost_writers_validation_and_stops_there(cluster):
    assert run_and_lose_one(cluster, die_in_the_validation_that_stops).step == 12
    rows = csv.DictReader((out() / "logs/metrics.csv").read_text().splitlines())
    assert [(row["step"], row["epoch"]) for row in rows] == [("3", "0"), ("7", "1"), ("11", "2")]


def validate_unevenly():
    class Module(Line):
        def validation_step(self, batch):
            rank = self.trainer.global_rank
            time.sleep(7 * (rank == self.current_epoch))
            self.log("val", [[2.0, 1.0, 3.0], [1.0, 2.0, 0.0]][rank][self.current_epoch])

        def on_train_epoch_end(self):
            strategy, rank = self.trainer.strategy, self.trainer.global_rank
            if not rank:
                self.trainer.save_checkpoint(Path(self.trainer.log_dir, "own.ckpt"))
            self.log("ranks", 2.0 * rank + 2, sync_dist=True)
            all_are_zero = strategy.reduce_boolean_decision(rank == 0)
            decisions = [all_are_zero, strategy.reduce_boolean_decision(rank == 1, all=False)]
            log("epoch", decisions=decisions, got=strategy.broadcast(None if rank else {"from": 0}))

    trainer = fit(Module(), best := ModelCheckpoint(out() / "best", "{val:.0f}-{ranks:.0f}", "val", save_last="link"))
    log("end", best=Path(best.best_model_path).name, val=trainer.callback_metrics["val"].item())


def test_workers_with_their_own_metrics_and_paces_decide_as_the_writer_does(cluster):
    assert [(it.best, it.val) for it in run_on_two(cluster, validate_unevenly)] == [("val=1-ranks=3.ckpt", 3)] * 2
    assert steps_in(out() / "best") == {"val=1-ranks=3.ckpt": 8, "last.ckpt": 8}
    assert [(it.decisions, it.got) for it in cluster.events("epoch")] == [([False, True], {"from": 0})] * 6


def compute_in_training_step():
    class Module(Line):
        def __init__(self):
            super().__init__()
            self.total = torchmetrics.SumMetric()

        def training_step(self, batch):
            log("batch", own=self.total(len(batch)).item(), total=self.total.compute().item())
            return super().training_step(batch)

    fit(module := Module(), max_epochs=1)
    log("end", total=module.total.compute().item())


def test_compute_in_training_step_has_the_other_workers_batches(cluster):
    assert [it.total for it in run_on_two(cluster, compute_in_training_step)] == [32, 32]
    assert {(it.own, it.total) for it in cluster.events("batch")} == {(4, 8), (4, 16), (4, 24), (4, 32)}


def test_the_first_hooks_of_a_restart_leave_a_callbacks_state_as_the_job_has_it(cluster):
    class Counting(Callback):
        def on_train_start(self, *_):
            self.epochs = 0

        def on_train_epoch_start(self, *_):
            self.epochs += 1

        def on_train_batch_start(self, trainer, *_):
            if trainer.global_step == 6 and first_to("kill") and trainer.strategy.job.flush():
                raise Killed

        def state_dict(self):
            return {"epochs": self.epochs}

        def load_state_dict(self, state):
            self.epochs = state["epochs"]

    assert run_here(cluster, lambda: fit(Line(), Counting())) is None
    assert run_here(cluster, lambda: fit(Line(), Counting())).callbacks[0].epochs == 3


class Weighted(Line):
    def training_step(self, batch):
        return functional.cross_entropy(self.line(batch), (batch[:, 0] > 0.5).long(), torch.tensor([1.0, 9.0]))


class Summed(Line):
    def training_step(self, batch):
        self.log("samples", float(len(batch)), on_step=False, on_epoch=True, reduce_fx="sum")
        return self.line(batch).square().sum()


class Annealed(Line):
    def __init__(self):
        super().__init__()
        self.register_buffer("factor", torch.ones(()))
        self.line.bias.requires_grad_(False)

    def on_train_epoch_start(self):
        self.factor.data.fill_(1 + self.current_epoch)

    def on_train_epoch_end(self):
        self.line.bias.requires_grad_(True)

    def training_step(self, batch):
        if self.global_step == 4 and not self.trainer.is_global_zero:
            die_once()
        return self.factor * super().training_step(batch)


class Normalized(Line):
    def __init__(self):
        super().__init__()
        self.line = torch.nn.Sequential(torch.nn.BatchNorm1d(3), self.line)


class SumOfSquares(torch.autograd.Function):
    @staticmethod
    def forward(context, values):
        context.save_for_backward(values)
        return values.square().sum()

    @staticmethod
    def backward(context, gradient):
        return 2 * context.saved_tensors[0] * gradient


class Fused(Line):
    def training_step(self, batch):
        return SumOfSquares.apply(self.line(batch))


def fit_kind(kind, is_stock=False):
    module = globals()[kind]()
    samples = fit(module, size=8, is_stock=is_stock).callback_metrics.get("samples", 0)
    return [float(samples), *torch.nn.utils.parameters_to_vector(module.parameters()).tolist()]


def log_weights(kind):
    log("end", weights=fit_kind(kind))


@pytest.mark.parametrize("kind", ["Weighted", "Summed", "Annealed", "Normalized", "Fused"])
def test_a_step_of_one_batch_trains_on_two_workers_as_on_one_device(cluster, kind):
    ends = run_on_two(cluster, log_weights, kind=kind)
    assert [it.weights for it in ends] == [pytest.approx(fit_kind(kind, is_stock=True), abs=1e-5)] * 2


def sum_up_beside_an_idle_worker():
    class Module(Line):
        def on_train_batch_start(self, *_):
            seen.append(torch.tensor(-1.0 - self.current_epoch))

        def on_validation_epoch_end(self):
            self.log("last", seen[-1])

        def on_train_epoch_end(self):
            self.log("mean", torch.stack(seen).mean())
            seen.clear()

    seen = []
    trainer = fit(Module(), EarlyStopping("mean", patience=1))
    log("end", step=trainer.global_step, mean=trainer.callback_metrics["mean"].item())


def test_a_worker_without_batches_takes_anothers_sums_of_an_epoch(cluster):
    cluster.finish(cluster.host(sum_up_beside_an_idle_worker, 3, min_workers=3), timeout=600)
    assert [(it.step, it.mean) for it in cluster.events("end")] == [(12, -3)] * 3


def fit_without_some_batches():
    def collate(rows):
        return None if any(row.equal(bad) for row in rows for bad in ROWS[:12]) else torch.stack(rows)

    log("end", step=fit(Line(), collate=collate).global_step)


def test_a_worker_or_a_whole_step_may_have_only_batches_of_none(cluster):
    assert [it.step for it in run_on_two(cluster, fit_without_some_batches)] == [12, 12]


@pytest.mark.parametrize("monitor", ["val", "mean"])
def test_a_repeated_save_keeps_lightnings_verdict_if_the_metric_differs_or_is_lost(cluster, monitor):
    def run(values, killed_after=None):
        class Module(Line):
            def on_train_batch_start(self, *_):
                if self.global_step == killed_after:
                    raise Killed
                seen.append(values[self.current_epoch])

            def validation_step(self, batch):
                self.log("val", values[self.current_epoch])

            def on_train_epoch_end(self):
                self.log("mean", sum(seen) / len(seen))
                seen.clear()

        seen, best = [], ModelCheckpoint(out(), f"{{{monitor}:.0f}}", monitor, save_last=True)
        fit(Module(), best, EarlyStopping(monitor), plugins=[AsyncCheckpointIO()])
        return Path(best.best_model_path).name

    assert run_here(cluster, lambda: run([2.0, 1.0], 8)) is None
    assert run_here(cluster, lambda: run([2.0, 3.0, 4.0])) == f"{monitor}=1.ckpt"
    assert steps_in(out()).keys() == {f"{monitor}=1.ckpt", "last.ckpt"}


@pytest.mark.parametrize("strategy", ["steps", "best"])
def test_a_repeated_save_keeps_the_trainers_verdict_if_the_metric_differs(cluster, strategy):
    class Kill(transformers.TrainerCallback):
        def on_save(self, args, state, control, **_):
            if state.global_step == 12 and first_to("kill"):
                raise Killed

    def run():
        settings = {"metric_for_best_model": "score", "load_best_model_at_end": True, "save_total_limit": 1}
        options = {"compute_metrics": lambda _: {"score": next(scores)}, "callbacks": [Kill]}
        trainer = make_trainer(instep.transformers.Trainer, out(), settings | {"save_strategy": strategy}, **options)
        trainer.train()
        return trainer.state.best_model_checkpoint

    scores = iter([2, 3, 1, 1, 1])
    assert run_here(cluster, run, env=ALONE) is None
    assert [Path(run_here(cluster, run, env=ALONE))] == list(out().iterdir()) == [out() / "checkpoint-12"]


def test_a_fork_with_the_default_folders_leaves_the_old_jobs_files(cluster):
    def run(epochs):
        fit(Line(), ModelCheckpoint(), logger=CSVLogger(out(), ""), max_epochs=epochs)
        return {path: path.read_bytes() for path in (out() / "version_0").rglob("*.*")}

    before = run_here(cluster, lambda: run(2))
    fork_at(cluster, 8)
    assert run_here(cluster, lambda: run(3), folder="fork") == before
    assert steps_in(out() / "version_1/checkpoints") == {"epoch=2-step=12.ckpt": 12}


def test_checkpoints_may_go_to_a_url(cluster):
    best = ModelCheckpoint(f"memory://{out()}", monitor="val", save_last=True)
    run_here(cluster, lambda: fit(Line(), best).save_checkpoint(f"{best.dirpath}/final.ckpt"))
    names = [Path(path).name for path in best._fs.find(best.dirpath)]
    assert names == ["epoch=2-step=12.ckpt", "final.ckpt", "last.ckpt"]


def test_a_fork_without_a_logger_leaves_the_old_jobs_checkpoints(cluster):
    def run(epochs):
        fit(Line(), ModelCheckpoint(save_last=True), max_epochs=epochs)
        return steps_in(out() / "checkpoints")

    before = run_here(cluster, lambda: run(2))
    fork_at(cluster, 8)
    assert run_here(cluster, lambda: run(3), folder="fork") == before | {"epoch=2-step=12.ckpt": 12, "last-v1.ckpt": 12}


def fork_at(cluster, step):
    places = ["--from", cluster.dir / "job", "--dir", cluster.dir / "fork"]
    assert cluster.command("fork", *places, "--step", step).returncode == 0


def contents():
    return {path: path.read_bytes() for path in out().rglob("*") if path.is_file()}


@pytest.mark.parametrize(
    "options",
    [
        {"filename": "best", "monitor": "val", "save_last": True},
        {"filename": "best", "save_last": True, "enable_version_counter": False},
        {"monitor": "val", "save_top_k": 2, "save_last": "link"},
        {"filename": "best", "dirpath": None},
    ],
)
def test_a_fork_in_the_old_jobs_folder_leaves_its_checkpoints_and_rotates_its_own(cluster, options):
    def run(epochs, killed_after=None):
        class Module(Line):
            def on_train_batch_start(self, *_):
                if self.global_step == killed_after and self.trainer.strategy.job.flush():
                    raise Killed

        fit(Module(), best := ModelCheckpoint(**{"dirpath": out()} | options), max_epochs=epochs)
        return {Path(it) for it in (best.best_model_path, best.last_model_path, *best.best_k_models) if it}

    run_here(cluster, lambda: run(2))
    before = contents()
    fork_at(cluster, 8)
    for step in 8, 12, 14:
        assert run_here(cluster, run, {"epochs": 5, "killed_after": step}, folder="fork") is None
    own = run_here(cluster, lambda: run(5), folder="fork")
    assert {path: data for path, data in contents().items() if path not in own} == before
    assert max(torch.load(path)["global_step"] for path in own) == 20


def test_a_fork_in_the_old_trainers_folder_has_a_subfolder_for_its_checkpoints(cluster):
    def run(steps):
        settings = {"max_steps": steps, "eval_strategy": "no", "save_steps": 2, "save_total_limit": 2}
        make_trainer(instep.transformers.Trainer, out(), settings | {"lr_scheduler_type": "constant"}).train()

    run_here(cluster, lambda: run(4), env=ALONE)
    before = contents()
    fork_at(cluster, 4)
    for steps in 6, 10:
        run_here(cluster, run, {"steps": steps}, folder="fork", env=ALONE)
    assert contents().items() >= before.items()
    assert {path.name for path in out().glob("_fork-*/*")} == {"checkpoint-8", "checkpoint-10"}


def test_a_restart_finds_its_checkpoint_behind_newer_files(cluster):
    def run(values, killed_after=None):
        class Module(Line):
            def on_train_batch_start(self, *_):
                if self.global_step == killed_after:
                    raise Killed

            def validation_step(self, batch):
                self.log("val", values[self.current_epoch])

        fit(Module(), best := ModelCheckpoint(out(), "{val:.0f}", "val", save_top_k=2))
        return Path(best.best_model_path).name

    assert run_here(cluster, lambda: run([2.0, 1.0], 8)) is None
    os.utime(out() / "val=1.ckpt", (1, 1))
    assert run_here(cluster, lambda: run([2.0, 3.0, 4.0])) == "val=1.ckpt"


def die_before_a_steps_log():
    class Module(InCompany):
        def training_step(self, batch):
            self.log("one", 1.0)
            return super().training_step(batch)

        def on_train_batch_end(self, *_):
            if self.global_step == 10 and self.trainer.is_global_zero and self.trainer.strategy.job.flush():
                die_once()

    fit(Module(), logger=CSVLogger(out(), "", "logs"), log_every_n_steps=1, limit_val_batches=0)
    log("end")


def test_a_survivor_logs_the_step_that_the_lost_writer_did_not(cluster):
    run_and_lose_one(cluster, die_before_a_steps_log)
    rows = csv.DictReader((out() / "logs/metrics.csv").read_text().splitlines())
    assert {int(row["step"]) for row in rows} == set(range(12))


def test_a_longer_job_knows_the_best_checkpoint_of_its_old_end(cluster):
    class Module(Line):
        def on_train_epoch_end(self):
            self.log("score", {4: 3.0, 6: 1.0, 8: 2.0}[self.global_step])

    def run(steps):
        best = ModelCheckpoint(out(), "{step}", "score", save_last=True)
        fit(Module(), best, max_steps=steps).save_checkpoint(out() / "final.ckpt")
        return Path(best.best_model_path).name

    assert run_here(cluster, lambda: run(6)) == run_here(cluster, lambda: run(8)) == "step=6.ckpt"
    # Lightning 2.4 saves last.ckpt after every epoch, and the newest only along with another checkpoint.
    last = 8 if lightning.__version__.startswith("2.4.") else 6
    assert steps_in(out()) == {"step=6.ckpt": 6, "last.ckpt": last, "final.ckpt": 8}


@pytest.mark.parametrize("method", ["reduce", "broadcast", "reduce_boolean_decision"])
def test_a_collective_in_training_step_is_refused_at_its_first_call(cluster, method):
    class Module(Line):
        def training_step(self, batch):
            steps.append(self.global_step)
            getattr(self.trainer.strategy, method)(torch.ones(()))
            return super().training_step(batch)

    steps, strategy = [], InstepStrategy(global_batch=8)
    trainer = lightning.Trainer(strategy=strategy, max_epochs=1, logger=False, enable_checkpointing=False)
    with pytest.raises(instep.UsageError, match=f"strategy.{method} .*is not supported"):
        run_here(cluster, lambda: trainer.fit(Module(), DataLoader(ROWS, 4)))
    assert steps == [0]


@pytest.mark.parametrize(("interval", "epochs", "patience"), [(3, 1, 99), (3, None, 99), (1, 1, 99), (3, None, 4)])
def test_a_validation_inside_an_accumulation_has_the_stock_weights(cluster, interval, epochs, patience):
    def run(name):
        class Module(Line):
            def on_train_batch_start(self, *_):
                if name == "ours" and self.global_step == 4 and first_to("kill") and self.trainer.strategy.job.flush():
                    raise Killed

            def validation_step(self, batch):
                self.log("constant", 1.0)
                super().validation_step(batch)

        saves = ModelCheckpoint(out() / name, "{epoch}-{step}-{val:.3f}", save_top_k=-1, save_on_train_epoch_end=False)
        stops = EarlyStopping("constant", patience=patience, check_on_train_epoch_end=False)
        options = {"val_check_interval": interval, "check_val_every_n_epoch": epochs, "is_stock": name == "stock"}
        return fit(Module(), saves, stops, **options).global_step, stops.wait_count, steps_in(out() / name)

    assert run_here(cluster, lambda: run("ours")) is None
    assert run_here(cluster, lambda: run("ours")) == run("stock")


def test_a_save_removes_the_shards_of_an_earlier_one(cluster):
    def run():
        trainer = make_trainer(instep.transformers.Trainer, out(), {"max_steps": 2, "eval_strategy": "no"})
        for folder in folders:
            trainer.model.save_pretrained(folder, max_shard_size="4KB")
            assert len(list(folder.glob("model*"))) > 2
        trainer.train()
        trainer.save_model()

    folders = out(), out() / "checkpoint-2"
    run_here(cluster, run, env=ALONE)
    assert [path.name for folder in folders for path in folder.glob("model*")] == ["model.safetensors"] * 2


def broadcast_after_fit():
    trainer = fit(Line(), max_epochs=1)
    log("end", got=trainer.strategy.broadcast(trainer.global_rank))


def test_a_broadcast_after_fit_gives_the_writers_value(cluster):
    first, second = run_on_two(cluster, broadcast_after_fit)
    assert first.got == second.got, "each has its own value"


def die_before_a_batchs_last_hook():
    class Module(Line):
        def on_after_backward(self):
            self.log("batches", 1.0, on_step=False, on_epoch=True, reduce_fx="sum", sync_dist=True)

        def on_train_batch_end(self, _, __, index):
            if index == 3 and self.trainer.strategy.job.flush():
                die_once()

    trainer = fit(Module(), max_epochs=1)
    log("end", batches=float(trainer.callback_metrics["batches"]))


def test_a_sum_has_the_batch_of_a_worker_that_is_lost_just_after_the_step(cluster):
    assert [it.batches for it in run_on_two(cluster, die_before_a_batchs_last_hook)] == [8, 8]


def wait_after_fit(dies):
    meeting._SILENCE_SECONDS, meeting._PULSE_SECONDS = 10, 0.2
    # As on two machines, they share only the output folder.
    os.chdir(tempfile.mkdtemp(dir=os.environ["HARNESS_DIR"]))
    with mock.patch.object(meeting, "tempfile", mock.Mock(gettempdir=lambda: ".")):
        trainer = fit(Line(), max_epochs=1)
    if trainer.is_global_zero:
        trainer.validate(Line(), DataLoader(ROWS, 32))
        time.sleep(0 if dies else 12)
        (out() / "exported").touch()
        if dies:
            os._exit(0)
    trainer.strategy.barrier()
    log("end", is_exported=(out() / "exported").exists())


@pytest.mark.parametrize("dies", [False, True])
def test_a_barrier_after_fit_waits_for_a_busy_writer_and_not_for_a_lost_one(cluster, dies):
    assert [it.is_exported for it in run_on_two(cluster, wait_after_fit, dies=dies)] == [True] * (2 - dies)
    assert os.listdir(out()) == ["exported"]


def test_hooks_draw_the_same_numbers_after_a_restart(cluster):
    def run(draws, killed_after=None):
        class Module(Line):
            def on_train_epoch_start(self):
                draws["start", self.current_epoch] = torch.rand(()).item(), random.random()

            def on_train_epoch_end(self):
                draws["end", self.current_epoch] = torch.rand(()).item(), random.random()

            def on_train_batch_start(self, *_):
                if self.global_step == killed_after and self.trainer.strategy.job.flush():
                    raise Killed

        random.seed(0)
        fit(Module())

    whole, resumed = {}, {}
    run_here(cluster, lambda: run(whole), folder="whole")
    for step in 2, 6, None:
        run_here(cluster, run, {"draws": resumed, "killed_after": step})
    assert resumed == whole and len(set(whole.values())) == 6


def test_a_model_that_updates_its_card_finds_the_one_in_the_folder(cluster):
    def run():
        def save_as_peft_does(folder, **_):
            card = Path(folder, "README.md")
            card.write_text(f"{card.read_text() if card.exists() else 'A form'}, with PEFT")

        trainer = make_trainer(instep.transformers.Trainer, out(), {"max_steps": 2, "eval_strategy": "no"})
        trainer.train()
        (out() / "README.md").write_text("My model")
        trainer.model.save_pretrained = save_as_peft_does
        trainer.save_model()

    run_here(cluster, run, env=ALONE)
    assert (out() / "README.md").read_text() == "My model, with PEFT"
