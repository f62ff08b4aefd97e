"""The table by which the strategy answers a program's collectives, row by row."""

import os
import tempfile
from unittest import mock

import lightning
import pytest
import torch
from torch.utils.data import DataLoader

import instep
from harness import log
from in_process import run_here
from instep._trainers import meeting
from instep.lightning import InstepStrategy
from test_trainers_together import ROWS, Line, die_once, fit, in_the_clusters_folder, run_on_two  # noqa: F401

pytestmark = pytest.mark.timeout(900)

CALLS = {
    "barrier": lambda strategy: strategy.barrier(),
    "broadcast": lambda strategy: strategy.broadcast(1),
    "reduce_boolean_decision": lambda strategy: strategy.reduce_boolean_decision(True),
    "reduce": lambda strategy: strategy.reduce(torch.ones(()), reduce_op="sum").item(),
    "all_gather": lambda strategy: strategy.all_gather(torch.ones(2)).shape,
}
DECISIONS = {"barrier", "broadcast", "reduce_boolean_decision"}
ALLOWED = {
    "on_fit_start": set(CALLS),
    "on_train_start": {"barrier"},
    "on_train_epoch_start": {"barrier"},
    "on_train_batch_start": set(),
    "on_after_backward": set(),
    "on_before_optimizer_step": set(),
    "on_train_batch_end": set(),
    "on_validation_epoch_end": DECISIONS | {"all_gather"},
    "on_validation_end": DECISIONS | {"all_gather"},
    "on_train_epoch_end": DECISIONS,
    "on_train_end": DECISIONS,
    "on_test_epoch_end": DECISIONS | {"all_gather"},
}


def allowed_calls(strategy):
    allowed = set()
    for name, call in CALLS.items():
        try:
            call(strategy)
            allowed.add(name)
        except instep.UsageError as error:
            assert name in str(error) and "\nhint: " in str(error)
    return allowed


def test_each_hook_may_make_only_the_calls_of_its_row(cluster):
    def trying(hook):
        return lambda self, *_: found.setdefault(hook, []).append(allowed_calls(self.trainer.strategy))

    def run():
        module = type("Module", (Line,), {hook: trying(hook) for hook in ALLOWED} | {"test_step": lambda *_: None})()
        trainer = fit(module, max_epochs=1, strategy=InstepStrategy(gather_dim=True))
        after_fit = allowed_calls(trainer.strategy)
        trainer.test(module, DataLoader(ROWS, 32), verbose=False)
        return after_fit, allowed_calls(trainer.strategy)

    found = {}
    assert run_here(cluster, run) == (DECISIONS, DECISIONS)
    assert found == {hook: [calls] * len(found[hook]) for hook, calls in ALLOWED.items()}


def sum_beside_an_idle_worker():
    class Module(Line):
        def on_after_backward(self):
            self.global_step and CALLS["reduce"](self.trainer.strategy)

    fit(Module(), size=8)


def test_a_refusal_ends_an_idle_worker_too(cluster):
    host = cluster.host(sum_beside_an_idle_worker, 2, min_workers=2, restarts=3, patience=600)
    assert host.wait(500) == 3
    assert "strategy.reduce is not supported" in host.output() and "self.log in training_step" in host.output()


@pytest.mark.parametrize("gather_dim", [None, False, True])
def test_all_gather_has_the_dimension_that_the_program_names(cluster, gather_dim):
    class Module(Line):
        def on_validation_epoch_end(self):
            shapes.append(self.all_gather({"counts": torch.ones(3)})["counts"].shape)

    def run():
        fit(Module(), max_epochs=1, strategy=InstepStrategy(gather_dim=gather_dim))

    shapes = []
    if gather_dim is None:
        with pytest.raises(instep.UsageError, match="gather_dim=True"):
            run_here(cluster, run)
    else:
        run_here(cluster, run)
        assert shapes == [(1, 3) if gather_dim else (3,)]


def count_samples():
    class Module(Line):
        def training_step(self, batch):
            if self.global_step == 2 and self.trainer.global_rank:
                die_once()
            sizes.add(self.trainer.world_size)
            self.log("trained", float(len(batch)), on_step=False, on_epoch=True, reduce_fx="sum", sync_dist=True)
            return super().training_step(batch)

        def validation_step(self, batch):
            self.log("validated", float(len(batch)), reduce_fx="sum", sync_dist=True)

        def on_validation_epoch_end(self):
            self.log("share", 1 / self.trainer.world_size, sync_dist=True)
            self.log("unshared", 5.0, reduce_fx="sum")

    sizes = set()
    metrics = fit(Module(), max_epochs=1).callback_metrics
    log("end", metrics={name: value.item() for name, value in metrics.items()}, sizes=list(sizes))


def test_logged_counts_have_each_sample_once_through_a_kill(cluster):
    wanted = {"trained": 32, "validated": 32, "share": 1, "unshared": 5}
    assert [(it.metrics, it.sizes) for it in run_on_two(cluster, count_samples)] == [(wanted, [1])] * 2


@pytest.mark.parametrize("hook", ["on_train_batch_end", "on_train_epoch_end", "on_validation_epoch_end"])
@pytest.mark.parametrize("reduction", ["sum", "max"])
def test_only_a_mean_may_be_logged_over_the_workers_outside_a_step(cluster, hook, reduction):
    def log_count(self, *_):
        self.log("count", 4.0, reduce_fx=reduction, sync_dist=True)

    with pytest.raises(instep.UsageError, match=r"another reduce_fx than the mean(.|\n)*in training_step"):
        run_here(cluster, lambda: fit(type("Module", (Line,), {hook: log_count})()))


@pytest.mark.parametrize(
    ("arguments", "words"), [((1, 1), "src=0"), ((torch.randn(1 << 18),), "shared file"), ((os.getcwd,), "shared file")]
)
def test_a_broadcast_that_cannot_be_made_is_refused(cluster, arguments, words):
    class Module(Line):
        def on_train_epoch_end(self):
            self.trainer.strategy.broadcast(*arguments)

    with pytest.raises(instep.UsageError, match=words):
        run_here(cluster, lambda: fit(Module()))


def lose_rank_zero_before_its_broadcast():
    class Module(Line):
        def on_validation_end(self):
            if self.trainer.is_global_zero and self.trainer.strategy.job.flush():
                die_once()
            log("end", got=self.trainer.strategy.broadcast("score" if self.trainer.is_global_zero else "placeholder"))

    fit(Module(), max_epochs=2)


def test_a_broadcast_never_gives_another_ranks_placeholder(cluster):
    host = cluster.host(lose_rank_zero_before_its_broadcast, 2, min_workers=2, restarts=3)
    cluster.finish(host, timeout=600)
    assert {it.got for it in cluster.events("end")} == {"score"}


def decide_and_lose_one(rank, size):
    class Module(Line):
        def on_validation_end(self):
            strategy, is_writer = self.trainer.strategy, self.trainer.is_global_zero
            got = [strategy.broadcast(number if is_writer else None) for number in (1, 2)]
            log("end", got=[*got, strategy.reduce_boolean_decision(is_writer, all=False)])

        def training_step(self, batch):
            if self.global_step == 4 and self.trainer.global_rank == rank:
                die_once()
            return super().training_step(batch)

    fit(Module(), size=size, max_epochs=2)


@pytest.mark.parametrize(("rank", "size"), [(0, 4), (1, 4), (None, 8)], ids=["writer", "other", "idle"])
def test_an_idle_worker_and_a_replacement_that_calls_the_hook_late_get_the_broadcasts(cluster, rank, size):
    ends = run_on_two(cluster, decide_and_lose_one, rank=rank, size=size)
    assert [it.got for it in ends] == [[1, 2, True]] * (4 if rank is None else 5)
    assert "rank 0 was lost" not in cluster.hosts[0].output()


def broadcast_between_machines():
    os.chdir(tempfile.mkdtemp(dir=os.environ["HARNESS_DIR"]))
    trainer = lightning.Trainer(strategy=InstepStrategy(8), max_steps=1, logger=False, enable_checkpointing=False)
    with mock.patch.object(meeting, "Folder", lambda url, stock=meeting.Folder: stock(os.path.basename(url))):
        trainer.fit(Line(), DataLoader(ROWS, 4))
    with pytest.raises(instep.UsageError, match=r"share no folder(.|\n)*default_root_dir"):
        trainer.strategy.broadcast(trainer.global_rank)
    log("end")


def test_a_broadcast_after_fit_is_refused_without_a_shared_folder(cluster):
    assert len(run_on_two(cluster, broadcast_between_machines)) == 2


@pytest.mark.parametrize("options", [{"on_apply": 1}, {"validate_first": "yes"}, {"gather_dim": 0}])
def test_a_bad_argument_is_refused_by_name(options):
    with pytest.raises(instep.UsageError, match=f"{min(options)} must be"):
        InstepStrategy(**options)
