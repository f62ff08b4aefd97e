"""Reads and hashes ranges of a state that is on an accelerator. crates/python/src/mirror.rs calls this.

A block's hash is XXH3, as on a CPU. All but its last stage is arithmetic on 64-bit integers, which is done here for
many blocks at once, so only 64 bytes of each block of 256 KiB go to the host.
"""

import itertools
from collections.abc import Iterator

import numpy as np
import torch

from ..._arrays.tensors import Array

MOST_FETCHED_BYTES = 32 << 20
"""More is hashed on the device. That takes some 1,300 small kernels, or about as long as to fetch this much."""
_CHUNK_BYTES = 64 << 20
_CHUNKS_AT_ONCE = 64
"""With these two, a hash needs about 0.5 GiB of the device's memory."""
_ROUNDS, _STRIPES, _LANES = 256, 16, 8
_SECRET_BYTES, _LAST_STRIPES_KEY = 192, slice(121, 185)
_LOW_HALF = (1 << 32) - 1

Piece = tuple[torch.Tensor | bytes, int, int]
"""A range of bytes. Those of a tensor count in C order."""


def read(pieces: list[Piece]) -> Iterator[Array]:
    """Their bytes end to end, in chunks."""
    device = _device_of(pieces)
    return (_joined(chunk, device).cpu().numpy() for chunk in _chunks(pieces))


def accumulators(pieces: list[Piece], secrets: bytearray) -> Array:
    """XXH3's eight for each of the blocks that the pieces make up. Each block has a secret of its own."""
    device = _device_of(pieces)
    rows = np.frombuffer(secrets, np.uint8).reshape(-1, _SECRET_BYTES)
    keys = torch.from_numpy(np.hstack([rows, rows[:, _LAST_STRIPES_KEY]]).view(np.int64)).to(device)
    blocks_per_chunk = _CHUNK_BYTES // (_ROUNDS * _STRIPES * _LANES * 8)
    chunks = zip(_chunks(pieces), torch.split(keys, blocks_per_chunk), strict=True)
    sums = (_sums_of_rounds(_joined(chunk, device), its_keys) for chunk, its_keys in chunks)
    groups = torch.split(keys, blocks_per_chunk * _CHUNKS_AT_ONCE)
    results = [_chain(torch.cat(list(itertools.islice(sums, _CHUNKS_AT_ONCE))), each) for each in groups]
    return torch.cat(results).cpu().numpy()


def _sums_of_rounds(data: torch.Tensor, keys: torch.Tensor) -> torch.Tensor:
    """What each KiB of each block adds to that block's accumulators."""
    words = data.view(torch.int64).view(-1, _ROUNDS, _STRIPES, _LANES)
    keyed = words ^ keys.unfold(1, _LANES, 1)[:, None, :_STRIPES]
    keyed[:, -1, -1] = words[:, -1, -1] ^ keys[:, -_LANES:]
    high = (keyed >> 32).bitwise_and_(_LOW_HALF)
    products = keyed.bitwise_and_(_LOW_HALF).mul_(high).sum(2)
    return products + words.sum(2).view(-1, _ROUNDS, _LANES // 2, 2).flip(-1).flatten(-2)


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


def _device_of(pieces: list[Piece]) -> torch.device:
    return next(source.device for source, _, _ in pieces if isinstance(source, torch.Tensor))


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
        next(uploaded) if isinstance(source, bytes) else _bytes_of(source)[start:end].to(device)
        for source, start, end in pieces
    ]
    return torch.cat(parts)


def _bytes_of(tensor: torch.Tensor) -> torch.Tensor:
    return tensor.detach().contiguous().as_strided([tensor.numel()], [1]).view(torch.uint8)
