"""The items, and the sources that a program may read their numbers from."""

import os
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import torch

from .case import Case

_ITEMS = 100
INPUTS = torch.randn(_ITEMS, 4, generator=torch.Generator().manual_seed(0), dtype=torch.float64)
TARGETS = INPUTS.sum(1).sin()
TOKENS = (1 + torch.arange(_ITEMS) % 5).double()
"""How much each item counts, if the loss is a mean over tokens."""
HELD_OUT = range(88, _ITEMS)


def numbers_of(rows: list[Any]) -> list[int]:
    """Each source has its own kind of row."""
    return [int(row["item"] if isinstance(row, dict) else np.ravel(row)[0]) for row in rows]


def loader_options(case: Case) -> dict[str, Any]:
    return {"num_workers": int(case.has("processes")), "persistent_workers": case["processes"] == "persistent"}


def _shards(parts: list[list[int]], **options: Any) -> Any:
    import instep.data

    def read(shard: int, start: int) -> Iterator[int]:
        yield from parts[shard][start:]

    return instep.data.Shards(list(map(len, parts)), read, **options)


def pass_of(case: Case, items: range) -> Callable[[int], object]:
    """Gives the pass that a position is in. Each set of a mix has passes of its own."""
    if case["data"] != "mix":
        return lambda position: position // len(items)
    source, lengths = sharded(case, items).source, [len(items) - 12, 7, 5]
    return lambda position: source(position)[1] // lengths[source(position)[0]]


def sharded(case: Case, items: range, **sizes: int) -> Any:
    """A data set of `instep.data`, of three shards or sets of different lengths. Each process has its own files."""
    import instep.data

    parts = [list(items[:5]), list(items[5:12]), list(items[12:])]
    options: dict[str, Any] = {"seed": case.seed, **sizes}
    if case["data"] == "shards":
        return _shards(parts, window=3, **options)
    if case["data"] == "mix":
        # The weights change inside a step, and the third set comes in only then.
        # The job compares no items of a program's own `read`, so the sets of two mixes need other seeds to differ.
        options["seed"] += items.start
        sets = [_shards([part[:3], part[3:]], **options) for part in reversed(parts)]
        return instep.data.mix(sets, {0: [3, 1, 0], 45: [2, 1, 1]})
    folder = Path(f"data/{os.getpid()}-{items.start}").absolute()
    folder.mkdir(parents=True, exist_ok=True)
    if case["data"] == "tokens":
        for index, part in enumerate(parts):
            np.save(folder / f"{index}.npy", np.repeat(part, 2))
        return instep.data.from_tokens(sorted(folder.iterdir()), 2, **options)
    if case["data"] == "parquet":
        import pyarrow.parquet

        for index, part in enumerate(parts):
            pyarrow.parquet.write_table(pyarrow.table({"item": part}), folder / f"{index}.parquet", row_group_size=6)
        return instep.data.from_parquet(sorted(folder.iterdir()), **options)
    import datasets

    stream = datasets.Dataset.from_dict({"number": list(items)}).to_iterable_dataset(num_shards=3)
    return instep.data.from_huggingface(stream.map(lambda row: {"item": row["number"]}), **options)
