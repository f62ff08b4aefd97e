"""Known issues of the trainers, each beside the nearest program that is trained rightly."""

import lightning
import pytest
from torch.utils.data import DataLoader, Sampler

from in_process import run_here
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
