"""What the programs on the Trainer and on Lightning have in common."""

import collections
import random
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch
from torch.utils.data import Dataset, DistributedSampler, Sampler, SequentialSampler

import instep.torch
from harness import log

from .case import NEW_RATE, STEPS, STEPS_IN_EPOCH, Case
from .compiling import with_compiled_step
from .cues import Launch
from .data import INPUTS, TARGETS, numbers_of, sharded

EPOCHS = STEPS // STEPS_IN_EPOCH
Batch = dict[str, torch.Tensor]


@dataclass(frozen=True)
class Script:
    """One run of a program. Without a `launch` it uses the stock trainer."""

    case: Case
    launch: Launch | None = None
    new_rate_after: int | None = None
    """The stock trainer is never restarted, so it lowers its rate after this step by itself."""

    @property
    def rate(self) -> float:
        return 0.1 * (self.launch.rate_factor if self.launch else 1)

    @property
    def folder(self) -> str:
        return self.launch.folder if self.launch else "plain-out"

    def reach(self, step: int, *, is_after: bool, is_writer: bool) -> None:
        if self.launch:
            self.launch.reach(step, is_after=is_after, is_writer=is_writer)

    def optimizer(self, parameters: Iterable[torch.Tensor]) -> torch.optim.Optimizer:
        is_adamw = self.case["optimizer"] != "momentum"
        kind: Any = torch.optim.AdamW if is_adamw else torch.optim.SGD
        if self.launch and self.case["optimizer"] == "portable":
            kind = instep.torch.AdamW
        if self.launch and self.case.has("compiled_step"):
            kind = with_compiled_step(kind)
        optimizer: torch.optim.Optimizer = kind(parameters, self.rate, **({} if is_adamw else {"momentum": 0.9}))
        return optimizer

    def data(self) -> tuple[Any, Any]:
        """The training data and its sampler, or `None` for the trainer's own shuffle."""
        case, items = self.case, range(30 if self.case["last_batch"] == "short" else 32)
        if case["data"] in ("shards", "parquet", "mix"):
            shards = sharded(case, items, global_batch=8, micro_batch=4)
            passes = [[epoch * len(items) + index for index in items] for epoch in range(EPOCHS)]
            return shards, SequentialSampler(shards) if self.launch else _ByEpoch(passes)
        data, own = Items(case, items), _OwnGenerator(len(items))
        samplers: dict[str, Any] = {
            "unshuffled": SequentialSampler(data),
            "own_generator": own if self.launch else _ByEpoch([list(own) for _ in range(EPOCHS)]),
            "set_epoch": DistributedSampler(data, 1, 0, seed=5),
        }
        return data, samplers.get(case["data"])


def lower_the_rate(optimizer: Any, schedulers: list[Any]) -> None:
    for group in optimizer.param_groups:
        group["lr"] *= NEW_RATE
    for scheduler in schedulers:
        scheduler.base_lrs = [rate * NEW_RATE for rate in scheduler.base_lrs]
        scheduler._last_lr = [group["lr"] for group in optimizer.param_groups]


class Items(Dataset[Any]):
    def __init__(self, case: Case, items: range) -> None:
        self.epoch = 0
        self._items, self._kind = items, case["items"]

    def __len__(self) -> int:
        return len(self._items)

    def __getitem__(self, index: int) -> dict[str, float]:
        row: dict[str, float] = {"item": self._items[index], "shift": self.epoch * (self._kind == "by_epoch")}
        if self._kind == "augmented":
            row["draw"] = [random.random(), np.random.rand(), torch.rand((), dtype=torch.float64).item()][index % 3]
        return row


def collate(rows: list[Any]) -> Batch:
    batch = {"items": torch.tensor(numbers_of(rows))}
    for name in "shift", "draw":
        values = [row.get(name, 0) if isinstance(row, dict) else 0 for row in rows]
        batch[name] = torch.tensor(values, dtype=torch.float64)
    return batch | {"labels": (TARGETS[batch["items"]] > 0.3).long()}


class _OwnGenerator(Sampler[int]):
    def __init__(self, size: int) -> None:
        self._size, self._generator = size, np.random.default_rng(3)

    def __len__(self) -> int:
        return self._size

    def __iter__(self) -> Iterator[int]:
        yield from self._generator.permutation(self._size).tolist()


class _ByEpoch(Sampler[int]):
    """For the stock trainers. Lightning may iterate twice in its first epoch, which must not change the order."""

    def __init__(self, orders: list[list[int]]) -> None:
        self._orders, self._epoch = orders, 0

    def set_epoch(self, epoch: int) -> None:
        self._epoch = epoch

    def __len__(self) -> int:
        return len(self._orders[0])

    def __iter__(self) -> Iterator[int]:
        yield from self._orders[self._epoch]


class Classifier(torch.nn.Module):
    step = 0
    """The step that is being computed, for the record."""

    def __init__(self, case: Case) -> None:
        super().__init__()
        torch.manual_seed(case.seed)
        self.body = torch.nn.Linear(4, 5, dtype=torch.float64)
        self.head = torch.nn.Linear(5, 2, dtype=torch.float64)
        self._case = case

    def begin_epoch(self, epoch: int, data: Any) -> None:
        if isinstance(data, Items):
            data.epoch = epoch
        if self._case.has("freezing"):
            self.body.requires_grad_(epoch % 2 == 1)

    def forward(self, items: torch.Tensor, shift: torch.Tensor, draw: torch.Tensor, labels: torch.Tensor) -> Batch:
        """The draws are only recorded, since instep's are not those of a stock trainer."""
        if self.training:
            names = [f"{item}+{by:.0f}" for item, by in zip(items.tolist(), shift.tolist(), strict=True)]
            log("batch", step=Classifier.step, draws=dict(zip(names, draw.tolist(), strict=True)))
        logits = self.head(self.body(INPUTS[items] + shift[:, None] / 10).tanh())
        weight = torch.tensor([1.0, 4.0], dtype=torch.float64) if self._case["loss"] == "class_weights" else None
        if self._case["loss"] == "ignored_labels":
            # Too few to fill a batch.
            labels = labels.masked_fill(items < 3, -100)
        reduction = "sum" if self._case["loss"] == "sum" else "mean"
        loss = torch.nn.functional.cross_entropy(logits, labels, weight, reduction=reduction)
        return {"loss": loss / 8 if reduction == "sum" else loss, "logits": logits}


class Memory:
    """What a callback remembers of the steps: a window of the last three, or a mean that is a number of NumPy."""

    def __init__(self) -> None:
        self.window: collections.deque[int] = collections.deque(maxlen=3)
        self.mean: Any = 0.0

    def remember(self, step: int) -> None:
        """A restart repeats the last step's callbacks."""
        if step not in self.window:
            self.window.append(step)
            self.mean = np.mean([self.mean, step])


def as_lists(tensors: dict[str, torch.Tensor]) -> dict[str, Any]:
    return {name: tensor.tolist() for name, tensor in tensors.items()}
