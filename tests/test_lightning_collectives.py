"""The strategy's collectives, and the members that skip a step's last `on_train_batch_end`."""

import contextlib
import os
import tempfile
import time
from unittest import mock

import lightning
import pytest
import torch
from torch.utils.data import DataLoader

import instep
from harness import first_to, flagged, log, wait_until
from in_process import Killed, run_here
from instep._trainers import meeting, members
from instep.lightning import InstepStrategy, _run
from test_trainers_together import ROWS, Line, die_once, fit, in_the_clusters_folder, run_on_two  # noqa: F401

pytestmark = pytest.mark.timeout(900)


def failing_with(words):
    return pytest.RaisesExc(AssertionError, match=words)


def total(module, value):
    return module.trainer.strategy.reduce(torch.tensor(value), reduce_op="sum").item()


def sum_around_a_test():
    class Module(Line):
        def test_step(self, batch):
            tested.append(len(batch))

    tested = []
    trainer = fit(module := Module(), max_steps=1)
    sums = [total(module, 4)]
    for is_due in trainer.is_global_zero, not trainer.is_global_zero:
        if is_due:
            trainer.test(module, DataLoader(ROWS, 8), verbose=False)
        sums.append(total(module, sum(tested)))
    with pytest.raises(instep.UsageError, match="of values that differ"):
        total(module, trainer.global_rank)
    log("end", sums=sums)


def test_a_sum_after_a_test_counts_its_samples_once(cluster):
    assert [it.sums for it in run_on_two(cluster, sum_around_a_test)] == [[8, 32, 32]] * 2


def call_as_under_ddp():
    class Module(Line):
        def on_after_backward(self):
            before = self.line.weight.grad.clone()
            self.trainer.strategy.reduce(self.line.weight.grad[0])
            assert torch.equal(self.line.weight.grad, before)

        def on_train_epoch_end(self):
            strategy, rank = self.trainer.strategy, self.trainer.global_rank
            with torch.inference_mode():
                inferred = torch.tensor(rank + 1.0)
            values = [torch.tensor(rank + 1.0, requires_grad=True), inferred]
            for value in *values, torch.tensor(rank).expand(2):
                strategy.reduce(value, reduce_op="sum")
            got = [*(it.item() for it in values), strategy.broadcast("second" if rank else None, src=1)]
            with contextlib.suppress(instep.UsageError):
                got.append(strategy.broadcast(None, src=2))
            log("end", got=got)

        on_train_end = on_train_epoch_end

    fit(Module(), max_steps=1)


def test_reduce_works_in_place_and_broadcast_follows_its_source(cluster):
    assert [it.got for it in run_on_two(cluster, call_as_under_ddp)] == [[3, 3, "second"]] * 4


def die_between_two_pieces():
    class Module(Line):
        def on_train_epoch_end(self):
            rank, stock = self.trainer.global_rank, members.Members.gather

            def gather(*args):
                values = stock(*args)
                if rank:
                    die_once()
                return values

            with mock.patch.object(members.Members, "gather", gather):
                sums = self.trainer.strategy.reduce(torch.ones(20_000), reduce_op="sum")
            log("end", sums=sums.unique().tolist())

    fit(Module(), max_epochs=2)


def test_a_worker_that_is_lost_in_a_large_reduce_counts_in_no_part_of_it(cluster):
    assert {len(it.sums) for it in run_on_two(cluster, die_between_two_pieces)} == {1}


def reduce_without_one(is_lost):
    class Module(Line):
        def on_train_batch_end(self, *_):
            if is_lost and self.global_step == 4 and self.trainer.global_rank:
                die_once()
            if is_lost and self.global_step == 4:
                wait_until(lambda: flagged("joined"), "the joiner", 500)
            for _ in range(4 if self.global_step == 4 else is_lost):
                total(self, 1)

        def on_train_start(self):
            if self.global_step:
                first_to("joined")

        def on_train_epoch_end(self):
            log("end", workers=total(self, 1))

    fit(Module(), max_epochs=2, limit_val_batches=0)


@pytest.mark.parametrize("is_lost", [False, True], ids=["idle", "joiner"])
def test_a_member_that_skips_the_hooks_collectives_is_in_the_next_ones(cluster, is_lost):
    count = 3 - is_lost
    host = cluster.host(reduce_without_one, count, {"is_lost": is_lost}, min_workers=count, restarts=1)
    cluster.finish(host, timeout=600)
    assert [it.workers for it in cluster.events("end")] == [count] * 2 * count


class Student(Line):
    def __init__(self):
        super().__init__()
        self.register_buffer("teacher", torch.zeros(2, 3))
        self.register_buffer("is_odd", torch.tensor(False))

    def training_step(self, batch):
        return super().training_step(batch) + (1 + self.is_odd) * (self.line.weight - self.teacher).square().sum()

    def on_train_batch_end(self, *_):
        self.teacher.data.lerp_(self.line.weight.detach(), 0.2)
        self.is_odd.logical_not_()

    def numbers(self):
        return torch.cat([self.line.weight, self.teacher]).flatten().tolist()


def teach_and_lose_one():
    class Module(Student):
        def on_train_batch_end(self, *_):
            if self.global_step == 2 and self.trainer.global_rank:
                wait_until(lambda: flagged("computed"), "the other's next attempt", 500)
                die_once()
            super().on_train_batch_end()

        def on_after_backward(self):
            if self.global_step == 2:
                first_to("computed")

    fit(module := Module(), max_epochs=1)
    log("end", numbers=module.numbers())


def test_a_joiner_and_a_second_attempt_have_what_the_hook_did_to_the_buffers(cluster):
    fit(stock := Student(), size=8, max_epochs=1, is_stock=True)
    ends = run_on_two(cluster, teach_and_lose_one)
    assert [it.numbers for it in ends] == [pytest.approx(stock.numbers(), abs=1e-6)] * 2


@pytest.mark.xfail(reason="no process has the hook's arguments", raises=failing_with("an update is lost"), strict=True)
def test_a_restart_keeps_what_the_hook_did_to_the_buffers(cluster):
    class Module(Student):
        def on_train_batch_start(self, *_):
            if self.global_step == 2 and first_to("kill") and self.trainer.strategy.job.flush():
                raise Killed

    def run(module, **options):
        return fit(module, size=8, max_epochs=1, **options).lightning_module.numbers()

    assert run_here(cluster, lambda: run(Module())) is None
    resumed = run_here(cluster, lambda: run(Module()))
    assert resumed == pytest.approx(run(Student(), is_stock=True), abs=1e-6), "an update is lost"


def sum_out_of_turn(counted):
    class Module(Line):
        def training_step(self, batch):
            counts["training"] += len(batch)
            return super().training_step(batch)

        def validation_step(self, batch):
            counts["validation"] += len(batch)

    counts = {"training": 0, "validation": 0}
    trainer = fit(module := Module(), max_epochs=1)
    if counted == "training":
        trainer.validate(module, DataLoader(ROWS, 32))
    log("end", samples=total(module, counts[counted]))


@pytest.mark.xfail(reason="a number doesn't say what it counts", raises=failing_with("the sum is wrong"), strict=True)
@pytest.mark.parametrize("counted", ["training", "validation"])
def test_a_sum_is_right_whichever_loop_has_ended_last(cluster, counted):
    first, _ = run_on_two(cluster, sum_out_of_turn, counted=counted)
    assert first.samples == len(ROWS), "the sum is wrong"


def broadcast_between_machines():
    os.chdir(tempfile.mkdtemp(dir=os.environ["HARNESS_DIR"]))
    trainer = lightning.Trainer(strategy=InstepStrategy(8), max_steps=1, logger=False, enable_checkpointing=False)
    with mock.patch.object(meeting, "Folder", lambda url, stock=meeting.Folder: stock(os.path.basename(url))):
        trainer.fit(Line(), DataLoader(ROWS, 4))
    log("end", got=trainer.strategy.broadcast(trainer.global_rank))


@pytest.mark.xfail(reason="the job is closed by then", raises=failing_with("each has its own value"), strict=True)
def test_a_broadcast_after_fit_needs_no_shared_folder(cluster):
    first, second = run_on_two(cluster, broadcast_between_machines)
    assert first.got == second.got, "each has its own value"


def reduce_before_the_optimizer():
    class Module(Line):
        def on_before_optimizer_step(self, _):
            log("end", workers=total(self, 1))

    fit(Module(), max_steps=1)


@pytest.mark.xfail(reason="the hook runs inside apply", raises=failing_with("nothing is reduced"), strict=True)
def test_reduce_covers_all_workers_before_the_optimizers_step(cluster):
    first, _ = run_on_two(cluster, reduce_before_the_optimizer)
    assert first.workers == 2, "nothing is reduced"


def come_late_to_a_reduce():
    class Module(Line):
        def on_after_backward(self):
            deadline = time.monotonic() + 120
            while self.trainer.global_rank and not flagged("reduced") and time.monotonic() < deadline:
                time.sleep(0.05)
            log("end", workers=total(self, 1))
            first_to("reduced")

    # This shortens the wait for it to 5 s.
    with mock.patch.object(_run, "_ARRIVALS", 0):
        fit(Module(), max_steps=1)


@pytest.mark.xfail(reason="it looks like a hung one", raises=failing_with("a worker is missing"), strict=True)
def test_reduce_after_a_backward_pass_waits_for_a_slow_worker(cluster):
    assert min(it.workers for it in run_on_two(cluster, come_late_to_a_reduce)) == 2, "a worker is missing"


def reduce_three_ranks_batches():
    class Module(Line):
        def on_after_backward(self):
            log("end", batches=total(self, 1))

    trainer = lightning.Trainer(strategy=InstepStrategy(12), max_steps=1, logger=False, enable_checkpointing=False)
    trainer.fit(Module(), DataLoader(ROWS, 4))


@pytest.mark.xfail(reason="a worker computes them in turn", raises=failing_with("a batch is missing"), strict=True)
def test_reduce_after_a_backward_pass_covers_workers_with_more_batches(cluster):
    assert min(it.batches for it in run_on_two(cluster, reduce_three_ranks_batches)) == 3, "a batch is missing"


def divide_by_world_size(is_read_first=False):
    def mean(module):
        trainer = module.trainer
        if is_read_first:
            return total(module, (trainer.global_rank + 1) / trainer.world_size)
        return total(module, trainer.global_rank + 1) / trainer.world_size

    class Module(Line):
        def training_step(self, batch):
            sizes.add(self.trainer.world_size)
            return super().training_step(batch)

        def validation_step(self, batch):
            sizes.add(self.trainer.world_size)

        def on_train_batch_end(self, *_):
            sizes.add(self.trainer.world_size)
            means.add(mean(self))

        def on_train_epoch_end(self):
            means.add(mean(self))

        on_train_end = on_train_epoch_end

    means, sizes = set(), set()
    trainer = fit(module := Module(), max_epochs=1)
    means.add(mean(module))
    trainer.validate(module, DataLoader(ROWS, 32), verbose=False)
    sizes.add(trainer.world_size)
    log("end", means=sorted(means), sizes=sorted(sizes), tested=total(module, 5) / trainer.world_size)


def test_world_size_counts_the_values_of_the_hooks_last_sum(cluster):
    ends = run_on_two(cluster, divide_by_world_size)
    assert [(it.means, it.sizes, it.tested) for it in ends] == [([1.5], [1], 5)] * 2


@pytest.mark.xfail(reason="the sum's members are not yet known", raises=failing_with("it is no mean"), strict=True)
def test_world_size_may_be_read_before_the_sum(cluster):
    first, _ = run_on_two(cluster, divide_by_world_size, is_read_first=True)
    assert first.means == [1.5], "it is no mean"
