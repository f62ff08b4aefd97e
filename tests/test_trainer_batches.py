"""Workers get whole batches, so a loss, a collator or a log may depend on all of a batch's samples."""

import lightning
import pytest
import torch
from torch.nn import functional
from torch.utils.data import DataLoader

from harness import log
from instep.lightning import InstepStrategy
from test_trainers_together import ROWS, Line, in_the_clusters_folder, run_on_two  # noqa: F401

pytestmark = pytest.mark.timeout(900)

SEQUENCES = [ROWS[start : start + 1 + start * 5 % 7] for start in range(24)]
LOSSES = {
    "mixup": lambda line, rows: line(0.7 * rows + 0.3 * rows.flip(0)).square().mean(),
    "mixed by an index": lambda line, rows: functional.mse_loss(line(rows), line(rows)[torch.arange(len(rows)) - 1]),
    "scaled by the size": lambda line, rows: line(rows).square().mean() * (len(rows) / 2),
    "unmasked padding": lambda line, rows: line(rows).mean(1).square().mean(),
    "pairs": lambda line, rows: functional.cross_entropy(
        line(rows[:, 0]) @ line(rows[:, 0]).T, torch.arange(len(rows))
    ),
    "class weights": lambda line, rows: functional.cross_entropy(
        line(rows[:, 0]), (rows[:, 0, 0] > 0.5).long(), torch.tensor([1.0, 9.0])
    ),
}


class OfWholeBatches(Line):
    """Each loss trains a layer of its own."""

    def __init__(self):
        super().__init__()
        self.line = torch.nn.ModuleDict({name: torch.nn.Linear(3, 2) for name in LOSSES})

    def training_step(self, batch):
        self.log("padded tokens", float(batch.numel()), on_step=False, on_epoch=True, batch_size=1)
        return sum(loss(self.line[name], batch) for name, loss in LOSSES.items())


def train(batches, strategy):
    def pad(items):
        return torch.nn.utils.rnn.pad_sequence(items, batch_first=True)

    options = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False, "limit_val_batches": 0}
    trainer = lightning.Trainer(strategy=strategy, max_epochs=2, accumulate_grad_batches=batches, **options)
    trainer.fit(module := OfWholeBatches(), DataLoader(SEQUENCES, 4, collate_fn=pad))
    numbers = module.state_dict() | trainer.callback_metrics
    return {name: value.flatten().tolist() for name, value in numbers.items()}


def train_on_instep(batches):
    log("end", numbers=train(batches, InstepStrategy()))


@pytest.mark.parametrize("batches", [1, 3])
def test_any_loss_of_a_batch_trains_on_two_workers_as_on_one_device(cluster, batches):
    stock = {name: pytest.approx(values, abs=1e-5) for name, values in train(batches, "auto").items()}
    assert [it.numbers for it in run_on_two(cluster, train_on_instep, batches=batches)] == [stock] * 2
    assert ("this worker is idle" in cluster.hosts[0].output()) == (batches == 1)
