"""An evaluation's loss, shared out among the members."""

from collections.abc import Callable
from typing import Any

from accelerate.data_loader import prepare_data_loader
from torch.utils.data import DataLoader

from .._trainers.hooks import replaced
from .._trainers.loader import fetch_items, seeded_for
from .._trainers.run import Run


class _Batches:
    """Some of a loader's items. A batch draws the same numbers in whichever share it is."""

    def __init__(self, loader: Any, indices: list[int], seed: int) -> None:
        self._dataset, self._collate = loader.dataset, loader.collate_fn
        self._indices = indices
        self._seed = seed

    def __len__(self) -> int:
        return len(self._indices)

    def __getitems__(self, places: list[int]) -> Any:
        indices = [self._indices[place] for place in places]
        with seeded_for(self._seed, indices[0]):
            return self._collate(fetch_items(self._dataset, indices))


def _unchanged(batch: Any) -> Any:
    return batch


def share_loss(trainer: Any, run: Run, loader: Any, name: str, evaluate: Callable[[Any], Any]) -> tuple[Any, int]:
    """Returns the metrics, and the number of samples."""
    batches, predict_stock = list(loader.batch_sampler), trainer.prediction_step

    def compute(share: range) -> dict[str, float]:
        def predict(*args: Any, **kwargs: Any) -> Any:
            with run.evaluating(trainer.args.device, next(numbers)):
                return predict_stock(*args, **kwargs)

        numbers, seed = iter(share), hash((trainer.args.seed, -1 - trainer.state.global_step))
        items: Any = _Batches(loader, [index for batch in share for index in batches[batch]], seed)
        own = DataLoader(items, len(batches[0]), collate_fn=_unchanged, num_workers=loader.num_workers)
        with replaced(trainer, "prediction_step", predict):
            metrics = evaluate(prepare_data_loader(own)).metrics
        return {name: metrics[name] * len(items)} if name in metrics else {}

    count = sum(map(len, batches))
    return {name: total / count for name, total in run.members.share(name, compute, len(batches)).items()}, count
