"""Common sources as `Shards`. Their further keywords are those of that class."""

import itertools
import os
import zlib
from collections.abc import Iterable, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from .._arrays.tensors import Array
from .._errors import UsageError, whole_number
from .._native import note_wrong_arguments
from ._content import content_of, sample_rows
from ._shards import Shards

File = str | os.PathLike[str]

_LEAST_BLOCK, _MOST_BLOCKS = 64, 1 << 16
"""Data that can be read anywhere is cut into blocks, and those are its shards."""
_NOT_RAW = ".7z .arrow .bz2 .gz .json .jsonl .lz4 .npy .npz .parquet .pt .safetensors .tar .xz .zip .zst .zstd".split()
_HEADER_MARKS = tuple(mark.to_bytes(4, "little") for mark in (20240520, 20240801))
"""The shards of llm.c begin with one of these, for GPT-2 and for Llama 3."""


def from_tokens(
    files: File | Iterable[File], length: int, *, dtype: Any = None, as_is: bool = False, **options: Any
) -> Shards:
    """Memory-mapped files of tokens, as int64 arrays of `length` tokens. A shorter rest of a file is left out.

    Args:
        dtype: The tokens' type in a raw file. An `.npy` file has its own.
        as_is: Reads a header of llm.c as tokens, and leaves out what follows the first array of an `.npy` file.
    """
    paths, length = _sorted(files), whole_number("length", length, 1)
    counts, first_rows = [], []
    for tokens in (_map_tokens(path, dtype) for path in paths):
        counts.append(tokens.size // length)
        first_rows.append(zlib.crc32(tokens.flat[:length].astype("<i8").tobytes()))
    if not as_is and (flaw := next(filter(None, map(_flaw_of, paths)), None)):
        note_wrong_arguments()
        raise UsageError(f"{flaw}. If a job has trained on the file already, leave it alone and pass as_is=True")
    blocks = _blocks(counts)
    read = partial(_read_tokens, paths, dtype, length, blocks)
    return Shards([len(rows) for _, rows in blocks], read, _content=content_of(first_rows), **options)


def _beginning(path: Path) -> bytes:
    with path.open("rb") as file:
        return file.read(len(np.lib.format.MAGIC_PREFIX))


def _flaw_of(path: Path) -> str | None:
    """Why `_map_tokens` would give other tokens than the file is meant to have."""
    if (beginning := _beginning(path)).startswith(_HEADER_MARKS):
        return f"{path} begins with a header of llm.c, not with tokens\nhint: remove its first 1,024 bytes"
    if beginning == np.lib.format.MAGIC_PREFIX:
        tokens = np.load(path, mmap_mode="r")
        if tokens.offset + tokens.nbytes < path.stat().st_size:
            return f"{path} goes on after its first array\nhint: save each array in a file of its own"
    return None


def _map_tokens(path: Path, dtype: Any) -> Array:
    if _beginning(path) == np.lib.format.MAGIC_PREFIX:
        return np.asarray(np.load(path, mmap_mode="r"))
    if path.suffix.lower() in _NOT_RAW:
        raise UsageError(
            f"{path} has neither raw tokens nor one NumPy array, to judge by its name\n"
            "hint: unpack or convert it first. If it does have raw tokens, give it a name that ends in .bin"
        )
    if dtype is None:
        raise UsageError(f'{path} doesn\'t say which type its tokens have\nhint: pass it, as in dtype="uint16"')
    if (size := path.stat().st_size) % np.dtype(dtype).itemsize:
        raise UsageError(f"{path} ends in the middle of a token\nhint: check dtype=, and that the file is complete")
    return np.asarray(np.memmap(path, dtype, "r")) if size else np.empty(0, dtype)


def _read_tokens(
    paths: list[Path], dtype: Any, length: int, blocks: list[tuple[int, range]], block: int, start: int
) -> Iterator[Array]:
    file, rows = blocks[block]
    tokens = _map_tokens(paths[file], dtype)
    # Reshaping an array in Fortran order would copy all of it.
    flat = tokens.reshape(-1) if tokens.flags.c_contiguous else tokens.flat
    return (flat[row * length : (row + 1) * length].astype(np.int64) for row in rows[start:])


def from_parquet(files: File | Iterable[File], *, columns: Sequence[str] | None = None, **options: Any) -> Shards:
    """The rows of Parquet files, as dicts. Each row group is a shard, so nothing need be counted."""
    from pyarrow import parquet

    footers = {path: parquet.read_metadata(path) for path in _sorted(files)}
    for path, footer in footers.items():
        names = footer.schema.to_arrow_schema().names
        if lacking := [each for each in columns or () if each not in names and each.partition(".")[0] not in names]:
            raise UsageError(f"{path} has no column {lacking[0]!r}\nhint: it has {', '.join(names)}")
    groups = [(path, group) for path, footer in footers.items() for group in range(footer.num_row_groups)]
    lengths = [footers[path].row_group(group).num_rows for path, group in groups]
    sizes = [footers[path].row_group(group).total_byte_size for path, group in groups]
    return Shards(lengths, partial(_read_parquet, groups, columns), _content=content_of(sizes), **options)


def _read_parquet(
    groups: list[tuple[Path, int]], columns: Sequence[str] | None, shard: int, start: int
) -> Iterator[Any]:
    from pyarrow import parquet

    path, group = groups[shard]
    with parquet.ParquetFile(path) as file:
        rows = file.read_row_group(group, columns).slice(start)
    return itertools.chain.from_iterable(batch.to_pylist() for batch in rows.to_batches(_LEAST_BLOCK))


def from_huggingface(
    dataset: Any, *, lengths: Sequence[Any] | File | None = None, shards: int | None = None, **options: Any
) -> Shards:
    """A `datasets.Dataset`, or a `datasets.IterableDataset` such as `streaming=True` gives. Don't shuffle it first.

    A resume opens each lane's present row group, or its present chunk of JSON lines, CSV or text. A compressed file is
    unpacked from its beginning, but its earlier chunks go through no `map` or `filter`.

    Args:
        lengths: The number of items in each of a stream's shards, or a JSON file that keeps them. Without it, or if
            the file is missing, the whole stream is read to count them. Only the file keeps where the chunks begin.
        shards: Joins a stream's shards into this many. A batched `map` ends a batch with each, so one that packs
            short files needs this.
    """
    if hasattr(dataset, "keys"):
        raise UsageError(f"this has the splits {', '.join(dataset)}\nhint: pass one of them")
    if hasattr(dataset, "__len__"):
        blocks = [rows for _, rows in _blocks([len(dataset)])]
        read = partial(_read_rows, dataset, blocks)
        return Shards(list(map(len, blocks)), read, _content=content_of(sample_rows(dataset)), **options)
    from ._streams import from_stream

    return from_stream(dataset, lengths, shards, options)


def _read_rows(dataset: Any, blocks: list[range], block: int, start: int) -> Iterator[Any]:
    return map(dataset.__getitem__, blocks[block][start:])


def _sorted(files: File | Iterable[File]) -> list[Path]:
    """A glob lists files in another order on each machine."""
    return sorted(map(Path, [files] if isinstance(files, str | os.PathLike) else files))


def _blocks(lengths: list[int]) -> list[tuple[int, range]]:
    """Each block's file, and its rows there."""
    size = max(_LEAST_BLOCK, sum(lengths) // _MOST_BLOCKS)
    return [
        (file, range(rows)[start : start + size]) for file, rows in enumerate(lengths) for start in range(0, rows, size)
    ]
