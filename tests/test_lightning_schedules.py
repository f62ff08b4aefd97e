"""Under Lightning a scheduler is a setting, whatever its interval."""

import pytest
import torch

import instep
from in_process import Killed, run_here
from test_trainers_together import Line, fit, in_the_clusters_folder  # noqa: F401

pytestmark = pytest.mark.timeout(900)


class Scheduled(Line):
    """Two schedules have different floors, so the order of their steps matters."""

    def __init__(self, intervals, killed_in):
        super().__init__()
        self.intervals, self.killed_in, self.rates = intervals, killed_in, []

    def on_train_batch_start(self, *_):
        if self.global_step + 1 == self.killed_in:
            raise Killed
        self.rates.append(self.trainer.optimizers[0].param_groups[0]["lr"])

    def configure_optimizers(self):
        optimizer, cosine = super().configure_optimizers(), torch.optim.lr_scheduler.CosineAnnealingLR
        return [optimizer], [
            {"scheduler": cosine(optimizer, 20, 0.005 * index), "interval": interval, "frequency": frequency}
            for index, (interval, frequency) in enumerate(self.intervals)
        ]


def rates(intervals, epochs, killed_in=None, **options):
    return fit(Scheduled(intervals, killed_in), size=8, max_epochs=epochs, **options).lightning_module.rates


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ([], [("epoch", 1)]),
        ([], [("step", 1), ("step", 3)]),
        ([("epoch", 1)], []),
        ([("epoch", 1)], [("epoch", 2)]),
        ([("epoch", 1)], [("step", 1)]),
        ([("step", 1)], [("epoch", 1)]),
    ],
    ids=str,
)
def test_other_schedules_are_refused_until_they_are_adopted(cluster, old, new):
    run_here(cluster, rates, {"intervals": old, "epochs": 2})
    with pytest.raises(instep.StateMismatch, match=r"(?s)schedulers.*--adopt-settings.*step 8"):
        run_here(cluster, rates, {"intervals": new, "epochs": 4})
    run_here(cluster, rates, {"intervals": new, "epochs": 4, "killed_in": 12}, env={"INSTEP_ADOPT_SETTINGS": "8"})
    found = run_here(cluster, rates, {"intervals": new, "epochs": 4})
    assert len(found) >= 5
    assert found == pytest.approx(rates(new, 4, is_stock=True)[-len(found) :])
