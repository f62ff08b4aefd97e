"""A digest of which data are where, by which the job refuses a worker whose files differ, or come in another order.

It leaves out what rightly differs between machines: the folders in which files lie, and the last bits of floats.
"""

import hashlib
import re
from pathlib import Path
from typing import Any

_MOST_SAMPLES = 256
_FEW_SAMPLES = 32
"""Of rows that are long, or slow to reach."""
_TIMES = re.compile(r"(timestamp|time32|time64|date32|date64|duration)\[")
"""Finds them inside other types too."""
_FLOATS = 32
"""Only so many of a list's are looked at, since any of them may lie at the edge of a rounding."""
_MOST_COLUMN_BYTES = 16 << 20


def content_of(marks: list[Any]) -> int:
    described = repr(list(map(_portable, marks))).encode()
    return int.from_bytes(hashlib.blake2b(described, digest_size=4).digest(), "little") | 1


def digests_of_rows(dataset: Any) -> dict[str, Any]:
    """The keywords of `Shards` for some rows of a `datasets.Dataset`. To read all would slow every start."""
    from pyarrow import types

    # This format bypasses a transform, which may be random.
    table = dataset.with_format("arrow")[list(_spaced(len(dataset), _MOST_SAMPLES))]
    # Python can't hold every time that Arrow can.
    names = [it.name for it in table.schema if not types.is_temporal(it.type)]
    short = [name for name in names if table[name].nbytes <= _MOST_COLUMN_BYTES]
    long = table.select([name for name in names if name not in short])
    items = content_of(long.take(list(_spaced(len(table), _FEW_SAMPLES))).to_pylist()) if long.num_columns else 0
    return {"_content": content_of(table.select(short).to_pylist()), "_items": items}


def digest_of_row_groups(groups: list[tuple[Path, int]]) -> int:
    """It reads the first row of some of the groups of Parquet files."""
    from pyarrow import parquet

    rows = []
    for path, group in map(groups.__getitem__, _spaced(len(groups), _FEW_SAMPLES)):
        with parquet.ParquetFile(path, buffer_size=1 << 16) as file:
            names = [it.name for it in file.schema_arrow if not _TIMES.search(str(it.type))]
            first = next(file.iter_batches(1, [group], names), None)
            rows.append(first and first.to_pylist())
    return content_of(rows)


def _spaced(length: int, most: int) -> range:
    return range(0, length, length // most + 1)


def _portable(value: Any) -> Any:
    if isinstance(value, dict):
        return [_portable(value[key]) for key in sorted(value)]
    if isinstance(value, list):
        return len(value), list(map(_portable, value[:_FLOATS] if value and isinstance(value[0], float) else value))
    if isinstance(value, str) and (value.startswith("/") or "://" in value):
        return _portable(value.partition("?")[0].rpartition("/")[2])
    if isinstance(value, str | bytes):
        return ascii(value)
    if isinstance(value, float):
        return f"{value:.1g}" if abs(value) > 1e-3 else "0"
    return value if isinstance(value, int) else None
