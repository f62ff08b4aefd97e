"""What `training_step` logs, taken over all workers' batches.

Lightning's own would be of one worker's batches, and a joiner's would lack the beginning of the epoch.
"""

import contextlib
import json
import math
import zlib
from collections.abc import Iterator
from typing import Any, NamedTuple

import torch

from .._trainers.loader import unsupported
from .._trainers.notes import Numbers

_MOST_METRICS = 126
_HEADER = 3
"""The number of workers with batches, and the sums of their names' checksums and of the squares of those."""
SUMS, MAXIMA = _HEADER + 2 * _MOST_METRICS, _MOST_METRICS
"""How many numbers of each kind a step submits."""
_HOOK = "instep"


class _Logged(NamedTuple):
    name: str
    is_mean: bool
    options: dict[str, bool]
    sign: int = 0
    """1 for a maximum, and -1 for a minimum, which is kept as the maximum of the negated values."""
    attribute: str | None = None
    """The path of a `torchmetrics` object. It computes the epoch's value, and a step's is the mean of its batches'."""


def _parse(key: str) -> _Logged:
    return _Logged(*json.loads(key))


def _add(metrics: dict[str, list[Any]], key: str, total: Any, weight: Any) -> None:
    if before := metrics.get(key):
        total, weight = max(total, before[0]) if _parse(key).sign else total + before[0], weight + before[1]
    metrics[key] = [total, weight]


class TrainingMetrics:
    """A metric's key is the JSON of its `_Logged`. Its value is a weighted sum or a maximum, and its weight."""

    def __init__(self, results: Any, module: Any) -> None:
        self._module = module
        self._results = results
        self._step: dict[str, list[Any]] = {}
        self._epoch: dict[str, list[float]] = {}

    def begin_step(self) -> None:
        self._step = {}

    def take_batch(self, size: int) -> None:
        """Takes what the last batch has logged out of Lightning's results."""
        for result in self._results.values():
            meta = result.meta
            if meta.fx != "training_step" or result.has_reset:
                continue
            options = {name: getattr(meta, name) for name in ("prog_bar", "logger", "on_step", "on_epoch")}
            fields = [meta.name, meta.is_mean_reduction, options]
            if not result.is_tensor:
                fields = [meta.name, True, options, 0, meta.metric_attribute]
                value = result._forward_cache if meta.on_step else None
                _add(self._step, json.dumps(fields), *((0, 0) if value is None else (value.detach() * size, size)))
                result.has_reset = True
                continue
            factor, weight = 1, size
            if meta.is_max_reduction or meta.is_min_reduction:
                factor = 1 if meta.is_max_reduction else -1
                fields.append(factor)
            elif meta.is_mean_reduction:
                factor, weight = (1, result.cumulated_batch_size) if meta.on_epoch else (size, size)
            _add(self._step, json.dumps(fields), result.value.detach() * factor, weight)
            result.reset()

    def numbers(self) -> Numbers:
        if len(self._step) > _MOST_METRICS:
            raise unsupported(f"logging over {_MOST_METRICS} metrics in training_step", "log some in another hook")
        self._step = {key: list(map(float, self._step[key])) for key in sorted(self._step)}
        checksum = zlib.crc32("".join(self._step).encode()) >> 12
        sums = [bool(self._step), checksum, checksum**2, *(each for pair in self._step.values() for each in pair)]
        sums += [0] * (SUMS - len(sums))
        return Numbers(sums, sums[_HEADER::2] if self._step else [-math.inf] * MAXIMA)

    def end_step(self, sums: list[float], maxima: list[float]) -> None:
        """If the workers have logged different names in the step, the writer's own values stand in."""
        checksum = zlib.crc32("".join(self._step).encode()) >> 12
        if sums[1:_HEADER] == [sums[0] * checksum, sums[0] * checksum**2]:
            for index, key in enumerate(self._step):
                total, weight = sums[_HEADER + 2 * index :][:2]
                self._step[key] = [maxima[index] if _parse(key).sign else total, weight]
        for key, pair in self._step.items():
            _add(self._epoch, key, *pair)
        self._log_all(self._step)

    @contextlib.contextmanager
    def ending_epoch(self) -> Iterator[None]:
        """Lightning would compute and reset only the `torchmetrics` objects that this process has logged."""
        epoch, self._epoch = self._epoch, {}
        self._log_all(epoch)
        objects = [(it, self._module.get_submodule(it.attribute)) for it in map(_parse, epoch) if it.attribute]
        for logged, metric in objects:
            if logged.options["on_epoch"]:
                self._log(logged, metric.compute())
        yield
        for _, metric in objects:
            metric.reset()

    def _log_all(self, metrics: dict[str, list[float]]) -> None:
        self._results.reset(fx=_HOOK)
        for key, (total, weight) in metrics.items():
            if weight:
                logged = _parse(key)
                self._log(logged, torch.tensor(total / (weight if logged.is_mean else logged.sign or 1)))

    def _log(self, logged: _Logged, value: torch.Tensor) -> None:
        # `log` would move the metric to its device again, which takes longer than all else that follows a step.
        if (key := f"{_HOOK}.{logged.name}") not in self._results:
            self._results.log(_HOOK, logged.name, value, batch_size=1, **logged.options)
            return
        if not self._results[key].has_reset:
            self._results[key].reset()
        self._results.update_metrics(key, value, 1)

    def to_text(self) -> str:
        return json.dumps([self._step, self._epoch])

    def load_text(self, text: str) -> None:
        self._step, self._epoch = json.loads(text)
