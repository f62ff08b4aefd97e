"""Known issues of the trainers, each beside the nearest program that is trained rightly."""

import lightning
import pytest
import torch
from torch.nn import functional
from torch.utils.data import DataLoader, Sampler

from in_process import run_here
from instep._trainers.loader import _MicroBatches
from instep._trainers.losses import weight_of_part
from instep.lightning import InstepStrategy
from test_trainers_together import ROWS, Line, in_the_clusters_folder  # noqa: F401

pytestmark = pytest.mark.timeout(900)


def known_to_fail(case, words, reason):
    raises = pytest.RaisesExc(AssertionError, match=words)
    return pytest.param(case, marks=pytest.mark.xfail(strict=True, raises=raises, reason=reason))


@pytest.mark.parametrize(
    "case",
    [
        "own count",
        known_to_fail("count outside", "another order", "the copy that draws the preview shares the count"),
    ],
)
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


def unmixed(model, inputs):
    return model(inputs).square().mean()


def mixup(model, inputs):
    return unmixed(model, 0.7 * inputs + 0.3 * inputs.flip(0))


def mixed_by_an_index(model, inputs):
    outputs = model(inputs)
    return functional.mse_loss(outputs, outputs[torch.arange(len(inputs)).flip(0)])


def scaled_by_half_the_size(model, inputs):
    return unmixed(model, inputs) * (len(inputs) / 2)


UNSEEN = mixup, mixed_by_an_index, scaled_by_half_the_size


@pytest.mark.parametrize(
    "loss", [unmixed, *(known_to_fail(it, "do not add up", "the graph is taken for a mean's") for it in UNSEEN)]
)
def test_a_batch_is_split_only_if_its_parts_add_up_to_it(loss):
    model = Line().line
    parts = [loss(model, inputs) for inputs in (ROWS[:5], ROWS[5:10])]
    weights = [weight_of_part(part, 5, model=model) for part in parts]
    if loss is unmixed or None not in weights:
        mean = sum(part * weight for part, weight in zip(parts, weights, strict=True)) / sum(weights)
        assert torch.allclose(mean, loss(model, ROWS[:10])), "the parts do not add up"


def masked_sum(scores, inputs):
    return (scores * inputs.any(-1)).sum(1).square().mean()


def first_token(scores, _):
    return functional.cross_entropy(scores, torch.zeros(len(scores), dtype=torch.int64))


def unmasked_mean(scores, _):
    return scores.mean(1).square().mean()


@pytest.mark.parametrize(
    "loss",
    [
        masked_sum,
        first_token,
        known_to_fail(unmasked_mean, "do not add up", "journal/bugs/3902-split-batch-is-padded-otherwise.md"),
    ],
)
def test_a_batch_is_split_only_if_the_padding_of_its_parts_does_not_count(loss):
    def loss_of(indices):
        (batch,) = batches.__getitems__([[(index, index)] for index in indices])
        return loss(model(batch.data)[..., 0], batch.data)

    model, rows = Line().line, [ROWS[:length] for length in range(3, 13)]
    batches = _MicroBatches(rows, lambda items: torch.nn.utils.rnn.pad_sequence(items, batch_first=True), None, 0)
    parts = [loss_of(range(5)), loss_of(range(5, 10))]
    weights = [weight_of_part(part, 5, model=model) for part in parts]
    assert loss is not masked_sum or weights == [5, 5]
    assert None in weights or torch.allclose(sum(parts) / 2, loss_of(range(10))), "the parts do not add up"
