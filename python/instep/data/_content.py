"""A digest of which data are where, by which the job refuses a worker whose files differ, or come in another order.

It leaves out what rightly differs between machines: the folders in which files lie, and the last bits of floats.
"""

import hashlib
from typing import Any

_MOST_SAMPLES = 256
_FLOATS = 32
"""Only so many of a list's are looked at, since any of them may lie at the edge of a rounding."""
_MOST_COLUMN_BYTES = 16 << 20


def content_of(marks: list[Any]) -> int:
    described = repr(list(map(_portable, marks))).encode()
    return int.from_bytes(hashlib.blake2b(described, digest_size=4).digest(), "little") | 1


def sample_rows(dataset: Any) -> list[Any]:
    """Some rows of a `datasets.Dataset`, evenly spaced. All would take too long to read at every start."""
    from pyarrow import types

    # This format bypasses a transform, which may be random.
    table = dataset.with_format("arrow")[list(range(0, len(dataset), len(dataset) // _MOST_SAMPLES + 1))]
    # Python can't hold every time that Arrow can.
    names = [it.name for it in table.schema if not types.is_temporal(it.type)]
    return list(table.select([name for name in names if table[name].nbytes <= _MOST_COLUMN_BYTES]).to_pylist())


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
