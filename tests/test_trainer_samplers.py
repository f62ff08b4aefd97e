"""A trainer asks a sampler of the program's own once for each epoch, and the job compares what it gives."""

import itertools
import random
from unittest import mock

import lightning
import pytest
import torch
from torch.utils.data import DataLoader, Sampler

import instep
from in_process import run_here
from instep._trainers.draws import FIRST_PIECE
from instep._trainers.epochs import Epochs
from instep.lightning import InstepStrategy
from test_trainers_together import ROWS, Line, in_the_clusters_folder  # noqa: F401

pytestmark = pytest.mark.timeout(900)


class Own(Sampler):
    def __init__(self, draw, length=8):
        self.draw, self.length = draw, length

    def __len__(self):
        return self.length

    def __iter__(self):
        return iter(self.draw())


def fit(strategy, sampler, steps, on_epoch=int):
    class Module(Line):
        def on_train_epoch_start(self):
            on_epoch(self.current_epoch)

        def training_step(self, batch):
            seen.extend(batch.tolist())
            return super().training_step(ROWS[batch])

    seen = []
    trainer = lightning.Trainer(strategy=strategy, max_steps=steps, barebones=True, limit_val_batches=0)
    trainer.fit(Module(), DataLoader(range(32), 4, sampler=sampler))
    return seen


@pytest.mark.parametrize("case", ["own count", "count outside"])
def test_a_sampler_that_counts_its_epochs_gives_each_its_own_order(cluster, case):
    def train(strategy):
        outside, seen = [], []

        class Curriculum(Sampler):
            def __init__(self):
                self.own = []

            def __len__(self):
                return 8

            def __iter__(self):
                drawn = outside if case == "count outside" else self.own
                drawn.append(start := 8 * len(drawn))
                yield from range(start, start + 8)

        class Module(Line):
            def training_step(self, batch):
                seen.extend(batch.tolist())
                return super().training_step(ROWS[batch])

        trainer = lightning.Trainer(strategy=strategy, max_epochs=2, barebones=True, limit_val_batches=0)
        trainer.fit(Module(), DataLoader(range(32), 4, sampler=Curriculum()))
        return seen

    assert train("auto") == list(range(16))
    seen = run_here(cluster, lambda: train(InstepStrategy()))
    assert seen == list(range(16)), "the epochs have another order"


def test_such_a_sampler_goes_on_after_a_restart(cluster):
    def train(strategy, steps):
        starts = itertools.count(0, 8)
        return fit(strategy, Own(lambda: range(start := next(starts), start + 8)), steps)

    first, second = (run_here(cluster, lambda steps=steps: train(InstepStrategy(), steps)) for steps in (3, 6))
    assert first + second == list(range(24))


def test_a_sampler_that_the_first_hooks_set_goes_on_after_a_restart(cluster):
    def train(steps):
        sampler = Own(None)

        def on_epoch(epoch):
            sampler.draw = lambda: range(8 * epoch, 8 * epoch + 8)

        return fit(InstepStrategy(), sampler, steps, on_epoch)

    assert [item for steps in (3, 4, 8) for item in run_here(cluster, train, {"steps": steps})] == list(range(32))


def test_another_order_is_refused_inside_an_epoch(cluster):
    def train(steps, later):
        orders = iter([range(8), later])
        return fit(InstepStrategy(), Own(lambda: next(orders)), steps)

    run_here(cluster, lambda: train(3, range(8)))
    with pytest.raises(instep.StateMismatch, match="gives epoch 1 another order"):
        run_here(cluster, lambda: train(4, range(8)[::-1]))
    assert run_here(cluster, lambda: train(4, range(8))) == [4, 5, 6, 7]


def test_the_hint_finishes_an_epoch_in_another_order(cluster):
    def train(steps, order):
        return fit(InstepStrategy(), Own(lambda: order, 12), steps)

    run_here(cluster, lambda: train(1, range(12)))
    with pytest.raises(instep.StateMismatch, match="--adopt-settings 1`"):
        run_here(cluster, lambda: train(2, range(12, 24)))
    assert run_here(cluster, lambda: train(2, range(12, 24)), env={"INSTEP_ADOPT_SETTINGS": "1"}) == [16, 17, 18, 19]
    assert run_here(cluster, lambda: train(3, range(12, 24))) == [20, 21, 22, 23]


@pytest.mark.parametrize("is_same", [True, False])
def test_a_job_of_the_last_release_compares_the_samplers_first_epoch(cluster, is_same):
    """Its steps have no order of their epoch."""

    def train(steps, first):
        return fit(InstepStrategy(), Own(lambda: range(first, first + 12), 12), steps)

    with mock.patch.object(Epochs, "order_of", return_value=None):
        run_here(cluster, lambda: train(1, 4))
    first, env = (4, {}) if is_same else (12, {"INSTEP_ADOPT_SETTINGS": "1"})
    if not is_same:
        with pytest.raises(instep.StateMismatch, match="--adopt-settings 1`"):
            run_here(cluster, lambda: train(2, first))
    assert run_here(cluster, lambda: train(2, first), env=env) == list(range(first + 4, first + 8))
    assert run_here(cluster, lambda: train(3, first)) == list(range(first + 8, first + 12))


def test_a_sampler_that_gives_a_batch_less_than_its_length_is_refused(cluster):
    with pytest.raises(instep.UsageError, match="epoch 0 has 8 samples, and not 12"):
        run_here(cluster, lambda: fit(InstepStrategy(), Own(lambda: range(8), 12), 1))


def test_the_pieces_of_a_long_epoch_do_not_depend_on_what_is_drawn_between_them():
    def endless():
        yield from itertools.repeat(0, FIRST_PIECE)
        while True:
            yield random.randrange(1000) + int(torch.randint(1000, ()))

    def items(between):
        epochs, found = Epochs(DataLoader(range(2000), 4, sampler=Own(endless, 10**10)), 4, 10**10 // 4, 0), []
        for place in range(FIRST_PIECE, FIRST_PIECE + 10_000, 1000):
            found.append(epochs.index(0, place))
            between()
        return found

    assert items(lambda: (random.random(), torch.rand(1))) == items(int)
    assert len(set(items(int))) > 1
