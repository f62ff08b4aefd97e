"""Files of tokens as `Shards`."""

import functools
import io
import math
import string
import zlib
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np

from .._arrays.tensors import Array
from .._errors import UsageError, whole_number
from .._native import note_wrong_arguments
from ._content import content_of
from ._files import File, Found, check_is_unchanged, find, open_all, read, version_of
from ._shards import Shards
from ._sources import blocks_of

_NOT_RAW = ".7z .arrow .bz2 .gz .json .jsonl .lz4 .npy .npz .parquet .pt .safetensors .tar .xz .zip .zst .zstd".split()
_HEADER_MARKS = tuple(mark.to_bytes(4, "little") for mark in (20240520, 20240801))
"""The shards of llm.c begin with one of these, for GPT-2 and for Llama 3."""
_LONGEST_HEADER = 10_240
"""NumPy itself reads no longer one."""
_FILES_AT_ONCE = 512
_FIRST_READ, _LARGEST_READ = 32 << 10, 1 << 20
"""In bytes. Each read of a shard is twice the last, so a jump wastes little, and a long run needs few requests."""


class _Tokens(NamedTuple):
    file: Found
    dtype: np.dtype[Any]
    offset: int
    total: int
    fortran_shape: tuple[int, ...] | None = None
    """The array's shape, if it is in Fortran order."""


def from_tokens(
    files: File | Iterable[File], length: int, *, dtype: Any = None, as_is: bool = False, **options: Any
) -> Shards:
    """Files of tokens, as int64 arrays of `length` tokens. A shorter rest of a file is left out.

    Args:
        files: Paths, or URLs in a bucket. Each may be a pattern, such as `s3://bucket/folder/*.npy`.
        dtype: The tokens' type in a raw file. An `.npy` file has its own.
        as_is: Reads a header of llm.c, and a raw file with any ending, as tokens. It leaves out what follows the first
            array of an `.npy` file.
    """
    found, length = find(files), whole_number("length", length, 1)
    opened, first_rows, has_one_ending = [], [], len(set(map(_ending_of, found))) == 1
    for file, beginning in _beginnings(found, _LONGEST_HEADER + length * np.dtype(np.int64).itemsize):
        if not as_is and file.size and not beginning.startswith(np.lib.format.MAGIC_PREFIX):
            _check_is_chosen(file, has_one_ending)
        opened.append(tokens := _open(file, beginning, dtype))
        if not as_is and (flaw := _flaw_of(tokens, beginning)):
            note_wrong_arguments()
            raise UsageError(f"{flaw}. If a job has trained on the file already, leave it alone and pass as_is=True")
        first_rows.append(zlib.crc32(_first_row(tokens, beginning, length).astype("<i8").tobytes()))
    blocks = blocks_of([tokens.total // length for tokens in opened])
    reader = functools.partial(_read_block, opened, length, blocks)
    lengths = [len(rows) for _, rows in blocks]
    return Shards(lengths, reader, _content=content_of(first_rows), _opens_cheaply=True, **options)


def _beginnings(files: list[Found], size: int) -> Iterator[tuple[Found, bytes]]:
    for first in range(0, len(files), _FILES_AT_ONCE):
        yield from open_all(files[first : first + _FILES_AT_ONCE], size)


def _ending_of(file: Found) -> str:
    """A shard's number is no part of it."""
    return file.path.suffix.lower().rstrip(string.digits)


def _check_is_chosen(raw: Found, has_one_ending: bool) -> None:
    """Any bytes pass for raw tokens, so the name must end in .bin, or the program must have chosen one ending."""
    if _ending_of(raw) != ".bin" and (raw.has_any_ending or not has_one_ending):
        note_wrong_arguments()
        why = "a pattern that takes any ending has found it" if raw.has_any_ending else "other files end otherwise"
        raise UsageError(
            f"{raw} may be no file of tokens, since its name doesn't end in .bin and {why}\n"
            'hint: choose the files of tokens by their ending, as "*.bin" or "shard-*[0-9]" does. If this one has '
            "tokens, or a job has trained on it already, pass as_is=True"
        )


def _open(file: Found, beginning: bytes, dtype: Any) -> _Tokens:
    if beginning.startswith(np.lib.format.MAGIC_PREFIX):
        return _open_array(file, beginning)
    if file.path.suffix.lower() in _NOT_RAW:
        raise UsageError(
            f"{file} has neither raw tokens nor one NumPy array, to judge by its name\n"
            "hint: unpack or convert it first. If it does have raw tokens, give it a name that ends in .bin"
        )
    if dtype is None:
        raise UsageError(f'{file} doesn\'t say which type its tokens have\nhint: pass it, as in dtype="uint16"')
    if file.size % np.dtype(dtype).itemsize:
        raise UsageError(f"{file} ends in the middle of a token\nhint: check dtype=, and that the file is complete")
    return _Tokens(file, np.dtype(dtype), 0, file.size // np.dtype(dtype).itemsize)


def _open_array(file: Found, beginning: bytes) -> _Tokens:
    formats, header = np.lib.format, io.BytesIO(beginning)
    try:
        is_first_version = formats.read_magic(header) == (1, 0)
        read_header = formats.read_array_header_1_0 if is_first_version else formats.read_array_header_2_0
        shape, is_in_fortran_order, dtype = read_header(header)
    except ValueError as error:
        raise UsageError(f"{file} has a damaged header: {error}\nhint: copy the file again") from None
    tokens = _Tokens(file, dtype, header.tell(), math.prod(shape), shape if is_in_fortran_order else None)
    if dtype.hasobject:
        raise UsageError(f"{file} has Python objects, and not tokens\nhint: join its rows into one array of integers")
    if _end_of(tokens) > file.size:
        raise UsageError(f"{file} ends before its array does\nhint: copy the file again")
    if is_in_fortran_order and file.bucket:
        raise UsageError(f"{file} is in Fortran order, so a row takes many reads\nhint: save it in C order")
    return tokens


def _end_of(tokens: _Tokens) -> int:
    return tokens.offset + tokens.total * tokens.dtype.itemsize


def _flaw_of(tokens: _Tokens, beginning: bytes) -> str | None:
    """Why these are other tokens than the file is meant to have."""
    if beginning.startswith(_HEADER_MARKS):
        return f"{tokens.file} begins with a header of llm.c, not with tokens\nhint: remove its first 1,024 bytes"
    if _end_of(tokens) < tokens.file.size:
        return f"{tokens.file} goes on after its first array\nhint: save each array in a file of its own"
    return None


def _first_row(tokens: _Tokens, beginning: bytes, length: int) -> Array:
    count = min(length, tokens.total)
    if tokens.fortran_shape or tokens.offset + count * tokens.dtype.itemsize > len(beginning):
        return _read(tokens, 0, count)
    return np.frombuffer(beginning, tokens.dtype, count, tokens.offset)


def _read(tokens: _Tokens, start: int, end: int) -> Array:
    if tokens.fortran_shape:
        with open(tokens.file.path, "rb") as file:
            shape = tokens.fortran_shape
            # Reshaping it would copy all of it.
            row = np.asarray(np.memmap(file, tokens.dtype, "r", tokens.offset, shape, "F")).flat[start:end]
            check_is_unchanged(tokens.file, tokens.file.version, version_of(file))
        return np.asarray(row)
    size = tokens.dtype.itemsize
    return np.frombuffer(read(tokens.file, tokens.offset + start * size, tokens.offset + end * size), tokens.dtype)


def _read_block(
    files: list[_Tokens], length: int, blocks: list[tuple[int, range]], block: int, start: int
) -> Iterator[Array]:
    tokens, rows, size = files[blocks[block][0]], blocks[block][1][start:], _FIRST_READ
    while rows:
        now = rows[: max(1, size // (length * tokens.dtype.itemsize))]
        for row in _read(tokens, now.start * length, now.stop * length).reshape(-1, length):
            yield row.astype(np.int64)
        rows, size = rows[len(now) :], min(2 * size, _LARGEST_READ)
