"""Reads and hashes ranges of a state that is on an accelerator. crates/python/src/mirror.rs calls this.

A block's hash is XXH3, as on a CPU. On CUDA one kernel computes it. Anywhere else, and where Triton can't compile, all
but its last stage is done here in PyTorch's 64-bit integers, so only 64 bytes of each block of 256 KiB go to the host.
"""

import functools
import itertools
import warnings
from collections.abc import Callable, Iterator

import numpy as np
import torch

from ..._arrays.tensors import Array
from .pieces import Piece, bytes_of, device_of
from .snapshot_copy import SnapshotCopy as SnapshotCopy

MOST_FETCHED_BYTES = 32 << 20
"""Without the kernel, more is hashed by `accumulators`. Its 1,300 small kernels take as long as to fetch this much."""
_CHUNK_BYTES = 64 << 20
_CHUNKS_AT_ONCE = 64
"""With these two, a hash needs about 0.5 GiB of the device's memory."""
_ROUNDS, _STRIPES, _LANES = 256, 16, 8
_ROUND_BYTES = _STRIPES * _LANES * 8
_SECRET_BYTES, _LAST_STRIPES_KEY = 192, slice(121, 185)
_LOW_HALF = (1 << 32) - 1


def read(pieces: list[Piece]) -> Iterator[Array]:
    """Their bytes end to end, in chunks."""
    device = device_of(pieces)
    return (_joined(chunk, device).cpu().numpy() for chunk in _chunks(pieces))


def hash_blocks(numbers: Array, pieces: list[Piece]) -> int | None:
    """The sum of the hashes of the blocks with these numbers, or `None` if the device has no kernel for that."""
    kernel = _kernel_for(device_of(pieces))
    return kernel(numbers, pieces) if kernel else None


@functools.cache
def _kernel_for(device: torch.device) -> Callable[[Array, list[Piece]], int] | None:
    if device.type != "cuda":
        return None
    try:
        from . import xxh3_kernel

        xxh3_kernel.check(device)
    # Triton may be missing, lack a C compiler or a folder for its cache, or not know the GPU. Each has its own error.
    except Exception as error:
        warnings.warn(
            f"instep hashes the state on {device} some forty times more slowly, since Triton can't build its kernel: "
            f"{error!r}\nhint: Triton needs a C compiler and Python's headers",
            stacklevel=1,
        )
        return None
    return xxh3_kernel.hash_blocks


def accumulators(pieces: list[Piece], secrets: bytearray) -> Array:
    """XXH3's eight for each of the blocks that the pieces make up. Each block has a secret of its own."""
    device = device_of(pieces)
    keys = _keys(secrets, device)
    blocks_per_chunk = _CHUNK_BYTES // (_ROUNDS * _ROUND_BYTES)
    chunks = zip(_chunks(pieces), torch.split(keys, blocks_per_chunk), strict=True)
    sums = (_sums_of_blocks(_joined(chunk, device), its_keys) for chunk, its_keys in chunks)
    groups = torch.split(keys, blocks_per_chunk * _CHUNKS_AT_ONCE)
    results = [_chain(torch.cat(list(itertools.islice(sums, _CHUNKS_AT_ONCE))), each) for each in groups]
    return torch.cat(results).cpu().numpy()


def sums_of_rounds(pieces: list[Piece], secrets: bytearray) -> Array:
    """What each KiB adds to its block's accumulators. Each piece has a secret, and whole KiB but no block's last."""
    device = device_of(pieces)
    keys = _keys(secrets, device)
    owners = np.repeat(np.arange(len(pieces), dtype=np.int32), [(end - at) // _ROUND_BYTES for _, at, end in pieces])
    groups = torch.split(torch.from_numpy(owners).to(device), _CHUNK_BYTES // _ROUND_BYTES)
    sums = []
    for chunk, its_owners in zip(_chunks(pieces), groups, strict=True):
        words = _joined(chunk, device).view(torch.int64).view(-1, _STRIPES, _LANES)
        sums.append(_sums(words, words ^ keys.index_select(0, its_owners).unfold(1, _LANES, 1)[:, :_STRIPES]))
    return torch.cat(sums).cpu().numpy()


def _keys(secrets: bytearray, device: torch.device) -> torch.Tensor:
    rows = np.frombuffer(secrets, np.uint8).reshape(-1, _SECRET_BYTES)
    return torch.from_numpy(np.hstack([rows, rows[:, _LAST_STRIPES_KEY]]).view(np.int64)).to(device)


def _sums_of_blocks(data: torch.Tensor, keys: torch.Tensor) -> torch.Tensor:
    """What each KiB of each block adds to that block's accumulators."""
    words = data.view(torch.int64).view(-1, _ROUNDS, _STRIPES, _LANES)
    keyed = words ^ keys.unfold(1, _LANES, 1)[:, None, :_STRIPES]
    keyed[:, -1, -1] = words[:, -1, -1] ^ keys[:, -_LANES:]
    return _sums(words, keyed)


def _sums(words: torch.Tensor, keyed: torch.Tensor) -> torch.Tensor:
    """Adds up the stripes of each round, which are the last axis but one. It overwrites `keyed`."""
    high = (keyed >> 32).bitwise_and_(_LOW_HALF)
    products = keyed.bitwise_and_(_LOW_HALF).mul_(high).sum(-2)
    return products + words.sum(-2).view(-1, 2).flip(-1).view_as(products)


def _chain(sums: torch.Tensor, keys: torch.Tensor) -> torch.Tensor:
    """Adds up the rounds, with a scramble between any two."""
    first = [0xC2B2AE3D, 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9]
    first += [0x85EBCA77C2B2AE63, 0x85EBCA77, 0x27D4EB2F165667C5, 0x9E3779B1]
    total = sums[:, 0] + torch.from_numpy(np.array(first, np.uint64).view(np.int64)).to(sums.device)
    key = keys[:, _STRIPES : _STRIPES + _LANES]
    for each in sums.unbind(1)[1:]:
        # PyTorch's shift is a signed one.
        total ^= (total >> 47) & ((1 << 17) - 1)
        total = torch.add(each, total ^ key, alpha=0x9E3779B1)
    return total


def _chunks(pieces: list[Piece]) -> Iterator[list[Piece]]:
    chunk: list[Piece] = []
    room = _CHUNK_BYTES
    for source, start, end in pieces:
        at = start
        while end - at >= room:
            yield [*chunk, (source, at, at + room)]
            chunk, at, room = [], at + room, _CHUNK_BYTES
        if at < end:
            chunk.append((source, at, end))
            room -= end - at
    if chunk:
        yield chunk


def _joined(pieces: list[Piece], device: torch.device) -> torch.Tensor:
    """The pieces in host memory, such as padding and step counts, go to the device in one copy."""
    own = [source[start:end] for source, start, end in pieces if isinstance(source, bytes)]
    uploaded: Iterator[torch.Tensor] = iter(())
    if own:
        together = torch.frombuffer(bytearray().join(own), dtype=torch.uint8).to(device)
        uploaded = iter(torch.split(together, list(map(len, own))))
    parts = [
        next(uploaded) if isinstance(source, bytes) else bytes_of(source)[start:end].to(device)
        for source, start, end in pieces
    ]
    return torch.cat(parts)
