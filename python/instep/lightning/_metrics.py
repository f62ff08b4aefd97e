"""Means and sums that `training_step` logs, taken over all workers' batches.

Lightning's own would be of one worker's batches, and a joiner's would lack the beginning of the epoch.
"""

import json
import zlib
from typing import Any

import torch

from .._trainers.loader import unsupported

_MOST_METRICS = 126
_HEADER = 3
"""The number of workers with batches, and the sums of their names' checksums and of the squares of those."""
_HOOK = "instep"


class TrainingMetrics:
    """A metric's key is the JSON of its name and options. Its value is a weighted sum and its weight."""

    def __init__(self, results: Any) -> None:
        self._results = results
        self._step: dict[str, list[Any]] = {}
        self._epoch: dict[str, list[float]] = {}

    def begin_step(self) -> None:
        self._step = {}

    def take_batch(self, size: int) -> None:
        """Takes what the last batch has logged out of Lightning's results."""
        for result in self._results.values():
            meta = result.meta
            is_additive = result.is_tensor and (meta.is_mean_reduction or meta.is_sum_reduction)
            if meta.fx != "training_step" or result.has_reset or not is_additive:
                continue
            options = {name: getattr(meta, name) for name in ("prog_bar", "logger", "on_step", "on_epoch")}
            sums = self._step.setdefault(json.dumps([meta.name, meta.is_mean_reduction, options]), [0, 0])
            is_weighted = meta.is_mean_reduction and meta.on_epoch
            sums[0] += result.value.detach() * (size if meta.is_mean_reduction and not is_weighted else 1)
            sums[1] += result.cumulated_batch_size if is_weighted else size
            result.reset()

    def numbers(self) -> list[float]:
        if len(self._step) > _MOST_METRICS:
            raise unsupported(f"logging over {_MOST_METRICS} metrics in training_step", "log some in another hook")
        self._step = {key: list(map(float, self._step[key])) for key in sorted(self._step)}
        checksum = zlib.crc32("".join(self._step).encode()) >> 12
        numbers = [bool(self._step), checksum, checksum**2, *(each for sums in self._step.values() for each in sums)]
        return numbers + [0] * (_HEADER + 2 * _MOST_METRICS - len(numbers))

    def end_step(self, numbers: list[float]) -> None:
        """If the workers have logged different names in the step, the writer's own values stand in."""
        checksum = zlib.crc32("".join(self._step).encode()) >> 12
        if numbers[1:_HEADER] == [numbers[0] * checksum, numbers[0] * checksum**2]:
            self._step = {key: numbers[_HEADER + 2 * index :][:2] for index, key in enumerate(self._step)}
        for key, (total, weight) in self._step.items():
            before = self._epoch.get(key, (0, 0))
            self._epoch[key] = [before[0] + total, before[1] + weight]
        self._log(self._step)

    def end_epoch(self) -> None:
        self._log(self._epoch)
        self._epoch = {}

    def _log(self, metrics: dict[str, list[float]]) -> None:
        self._results.reset(fx=_HOOK)
        for key, (total, weight) in metrics.items():
            name, is_mean, options = json.loads(key)
            value = torch.tensor(total) / (weight if is_mean else 1)
            # `log` would move the metric to its device again, which takes longer than all else that follows a step.
            if (known := f"{_HOOK}.{name}") in self._results:
                self._results.update_metrics(known, value, 1)
            else:
                self._results.log(_HOOK, name, value, batch_size=1, **options)

    def to_text(self) -> str:
        return json.dumps([self._step, self._epoch])

    def load_text(self, text: str) -> None:
        self._step, self._epoch = json.loads(text)
