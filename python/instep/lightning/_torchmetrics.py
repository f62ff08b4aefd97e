"""The states of `torchmetrics` objects, reduced over all workers in every step.

Between two steps every member has the same states. Of a sum, the writer submits the whole and the others what their
batches have added. The result is part of the job's state, so it is also what a joiner begins with.
"""

import contextlib
import zlib
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
import torch
from torchmetrics import Metric, MetricCollection
from torchmetrics.utilities.data import dim_zero_max, dim_zero_min, dim_zero_sum
from torchmetrics.wrappers import Running

from .._arrays.tensors import Array
from .._records import Membership
from .._trainers.hooks import replaced
from .._trainers.members import Members
from .._trainers.notes import Numbers
from .._trainers.refusals import refusal

_MOST_NUMBERS = 1 << 14
"""In one metric. Each is submitted with every step, since nothing says which of them training will update."""
_SIGNS = {dim_zero_sum: 1, dim_zero_max: 1, dim_zero_min: -1}
"""A minimum is submitted as the maximum of the negated values."""


class _State:
    """One metric's state as a vector: the number of its updates, its sums, and then its maxima."""

    def __init__(self, path: str, metric: Any) -> None:
        self.label = f"{path} ({type(metric).__name__})"
        self.metric = metric
        defaults, reductions = metric._defaults, metric._reductions
        self._is_reducible = (
            all(torch.is_tensor(default) and reductions[name] in _SIGNS for name, default in defaults.items())
            and sum(default.numel() for default in defaults.values()) <= _MOST_NUMBERS
            and not isinstance(metric, Running)
        )
        sums = [name for name in defaults if self._is_reducible and reductions[name] is dim_zero_sum]
        self._names = sums + [name for name in defaults if self._is_reducible and name not in sums]
        self._sizes = [defaults[name].numel() for name in self._names]
        self.sums = 1 + sum(self._sizes[: len(sums)])
        self.maxima = sum(self._sizes[len(sums) :])

    def fits(self) -> bool:
        """Some states take their size from the first update."""
        return self._is_reducible and [self._tensor(name).numel() for name in self._names] == self._sizes

    def _tensor(self, name: str) -> torch.Tensor:
        return torch.as_tensor(getattr(self.metric, name)).detach()

    def read(self) -> Array:
        fits, metric = self.fits(), self.metric
        tensors = {name: self._tensor(name) if fits else metric._defaults[name] for name in self._names}
        parts = (_SIGNS[metric._reductions[name]] * it.cpu().double().numpy().ravel() for name, it in tensors.items())
        return np.concatenate([[float(metric._update_count * fits)], *parts])

    def write(self, vector: Array) -> None:
        if not self.fits():
            return
        metric = self.metric
        metric._update_count, metric._computed = int(vector[0]), None
        for name, part in zip(self._names, np.split(vector[1:], np.cumsum(self._sizes)), strict=False):
            old = self._tensor(name)
            setattr(metric, name, torch.from_numpy(_SIGNS[metric._reductions[name]] * part).to(old).view(old.shape))


class _SharedCompute:
    """A metric's `compute` in one attempt. As under DDP, it has what the others have added by their same call."""

    def __init__(self, state: _State, before: Array, members: Members, membership: Membership) -> None:
        self._state = state
        self._stock = state.metric.compute
        self._before = before
        self._members = members
        self._membership = membership
        self._calls = 0
        self._vectors: dict[int, list[float]] = {}
        """Each rank's state at its last call."""

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def __call__(self) -> Any:
        state, metric = self._state, self._state.metric
        # `forward` computes its own batch's value without `_to_sync`.
        if not (metric._to_sync and state.fits()) or metric._update_count <= self._before[0]:
            return self._stock()
        self._calls += 1
        name = f"{state.label} {self._membership.epoch} {self._calls}"
        self._vectors |= dict(self._members.gather(name, [self._membership.rank, state.read()]))
        vectors, sums = np.array(list(self._vectors.values())), state.sums
        added = (vectors[:, :sums] - self._before[:sums]).sum(0)
        own = dict(vars(metric))
        state.write(np.concatenate([self._before[:sums] + added, vectors[:, sums:].max(0)]))
        try:
            return self._stock()
        finally:
            vars(metric).update(own, _computed=None)


class MetricStates:
    def __init__(self, trainer: Any) -> None:
        found: dict[int, tuple[str, object]] = {}
        for owner in trainer.lightning_module, *trainer.callbacks:
            for path, metric in _metrics_of(owner):
                found.setdefault(id(metric), (path, metric))
        self._states = [_State(path, each) for path, each in found.values() if isinstance(each, Metric)]
        self.modules = [each for _, each in found.values()]
        """The metrics and their collections."""
        self._checksum = zlib.crc32(repr([(it.label, it.sums, it.maxima) for it in self._states]).encode())
        self._before: list[Array] = []
        """The states with which the present step's first attempt began."""

    @contextlib.contextmanager
    def attempt(self, members: Members, membership: Membership) -> Iterator[None]:
        """Undoes an earlier attempt at the same step, and refuses what can't be reduced."""
        for state, vector in zip(self._states, self._before, strict=False):
            state.write(vector)
        self._before = [state.read() for state in self._states]
        counts = self._update_counts()
        with contextlib.ExitStack() as stack:
            for index, state in enumerate(self._states if len(membership.members) > 1 else ()):
                shared = _SharedCompute(state, self._before[index], members, membership)
                stack.enter_context(replaced(state.metric, "compute", shared))
            yield
        for state, before, now in zip(self._states, counts, self._update_counts(), strict=True):
            if now != before and not state.fits():
                raise refusal(
                    f"updating {state.label} in training",
                    f"the job reduces a fixed number of sums, maxima and minima, up to {_MOST_NUMBERS}. Give a curve "
                    "thresholds=, or log the function from torchmetrics.functional, or use the metric in validation",
                )
            if now < before:
                raise refusal(f"resetting {state.label} during a training step", "do so in on_train_epoch_end")

    @contextlib.contextmanager
    def unchanged_by(self, hook: str) -> Iterator[None]:
        counts = self._update_counts()
        yield
        for state, before, now in zip(self._states, counts, self._update_counts(), strict=True):
            if now > before:
                raise refusal(
                    f"updating {state.label} in {hook}", "the step is reduced by then. Update it in training_step"
                )

    def _update_counts(self) -> list[int]:
        return [state.metric._update_count for state in self._states]

    def numbers(self, *, is_writer: bool) -> Numbers:
        sums: list[float] = []
        maxima = [float(self._checksum)]
        for state, before in zip(self._states, self._before, strict=True):
            now = state.read()
            sums += (now[: state.sums] - (0 if is_writer else before[: state.sums])).tolist()
            maxima += now[state.sums :].tolist()
        return Numbers(sums, maxima)

    def end_step(self, numbers: Sequence[float]) -> None:
        """Takes the results, end to end. They are left out if the program has other metrics than it had then."""
        self._before, count = [], len(self._states)
        sizes = [*(state.sums for state in self._states), 1, *(state.maxima for state in self._states)]
        parts = np.split(np.array(numbers), np.cumsum(sizes))
        if parts[count].tolist() == [self._checksum]:
            for state, sums, maxima in zip(self._states, parts, parts[count + 1 :], strict=False):
                state.write(np.concatenate([sums, maxima]))


def _metrics_of(owner: object) -> Iterator[tuple[str, Metric | MetricCollection]]:
    """Those in its submodules and attributes, and in the lists and dicts among those."""
    for name, value in {**vars(owner).get("_modules", {}), **vars(owner)}.items():
        items = value.values() if isinstance(value, dict) else value if isinstance(value, list | tuple) else [value]
        for module in (item for item in items if isinstance(item, torch.nn.Module)):
            modules = module.named_modules(prefix=f"self.{name}")
            yield from ((path, each) for path, each in modules if isinstance(each, Metric | MetricCollection))
