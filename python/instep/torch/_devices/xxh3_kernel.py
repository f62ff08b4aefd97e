"""The wrapping sum of XXH3-64 over blocks of 256 KiB, each seeded with its number, in one Triton kernel.

It is the value of `Flat::hash_blocks` in crates/worker/src/image.rs. The bytes are read once, where they lie. Only a
block that spans several pieces is first gathered, by the same kernel, into a scratch slot.
"""

# Triton reads annotations as its own types, so its functions have only those that it needs.
# mypy: disable-error-code="no-untyped-def, no-untyped-call, untyped-decorator"

from collections.abc import Iterator

import numpy as np
import torch
import triton
import triton.language as tl

from ..._arrays.tensors import Array
from .pieces import Piece, bytes_of, device_of

BLOCK_BYTES = 256 << 10
_SECRET = bytes.fromhex(
    "b8fe6c3923a44bbe7c01812cf721ad1cded46de9839097db7240a4a4b7b3671fcb79e64eccc0e578825ad07dccff7221"
    "b8084674f743248ee03590e6813a264c3c2852bb91c300cb88d0658b1b532ea371644897a20df94e3819ef46a9deacd8"
    "a8fa763fe39c343ff9dcbbc7c70b4f1d8a51e04bcdb45931c89f7ec9d9787364eac5ac8334d3ebc3c581a0fffa1363eb"
    "170ddd51b7f0da49d316552629d4689e2b16be587d47a1fc8ff8b8d17ad031ce45cb3a8f95160428afd7fbcabb4b407e"
)
_FIRST = [0xC2B2AE3D, 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9]
_FIRST += [0x85EBCA77C2B2AE63, 0x85EBCA77, 0x27D4EB2F165667C5, 0x9E3779B1]
_LAST = [BLOCK_BYTES * 0x9E3779B185EBCA87 % (1 << 64), 0x165667919E3779F9, 0, 0]
_CONSTANTS = _SECRET + np.array(_FIRST + _LAST, np.uint64).tobytes()
"""Words 0 to 23 are the secret, 24 to 31 the first accumulators, 32 and 33 those of the last stage, and 34 the sum."""
_TABLE = tl.constexpr(len(_CONSTANTS) // 8)
_MOST_SCRATCH_BYTES = 256 << 20
"""One launch takes about this much at most, for slots and for copies of pieces that it can't read where they lie."""
_HASH_OF_ZEROS = 0xFD8AB5E294622F65
"""Of block number 1."""


@triton.jit
def _key(table, index, seed):
    word = tl.load(table + index).to(tl.uint64, bitcast=True)
    return tl.where(index % 2 == 0, word + seed, word - seed)


@triton.jit
def _odd_key(table, index, seed, BYTES: tl.constexpr):
    return (_key(table, index, seed) >> (8 * BYTES)) | (_key(table, index + 1, seed) << (64 - 8 * BYTES))


@triton.jit
def _product(word):
    return word.to(tl.uint32).to(tl.uint64) * (word >> 32)


@triton.jit
def _round(words, even_key, odd_key):
    even, odd = tl.split(words.to(tl.uint64, bitcast=True).reshape(16, 4, 2))
    return tl.sum(_product(even ^ even_key) + odd, 0), tl.sum(_product(odd ^ odd_key) + even, 0)


@triton.jit
def _scramble(total, key):
    return (total ^ (total >> 47) ^ key) * 0x9E3779B1


@triton.jit(do_not_specialize=["pieces", "scratch"])
def _hash_blocks(table, scratch: tl.int64, pieces: tl.int32):
    """Hashes one block. After the constants, `table` has three rows for the pieces, and then the blocks' numbers."""
    SIZE: tl.constexpr = 256 << 10
    ends, bases, slots = table + _TABLE, table + _TABLE + pieces, table + _TABLE + 2 * pieces
    start = tl.program_id(0).to(tl.int64) * SIZE
    piece, high = 0, pieces - 1
    while piece < high:
        middle = (piece + high) // 2
        is_before = tl.load(ends + middle) <= start
        piece, high = tl.where(is_before, middle + 1, piece), tl.where(is_before, high, middle)
    address = tl.load(bases + piece) + start
    if tl.load(ends + piece) < start + SIZE:
        address = scratch + tl.load(slots + piece) * SIZE
        at = start
        while at < start + SIZE:
            end = tl.minimum(tl.load(ends + piece), start + SIZE)
            source = (tl.load(bases + piece) + at).to(tl.pointer_type(tl.uint8))
            target = (address + at - start).to(tl.pointer_type(tl.uint8))
            count = (end - at).to(tl.int32)
            for done in range(0, count, 1024):
                some = done + tl.arange(0, 1024)
                tl.store(target + some, tl.load(source + some, some < count), some < count)
            at, piece = end, piece + 1
        tl.debug_barrier()
    data = tl.multiple_of(address.to(tl.pointer_type(tl.int64)), 16)

    seed = tl.load(slots + pieces + tl.program_id(0)).to(tl.uint64, bitcast=True)
    lanes, stripes, words = 2 * tl.arange(0, 4), tl.arange(0, 16)[:, None], tl.arange(0, 128)
    even_key, odd_key = _key(table, stripes + lanes[None, :], seed), _key(table, stripes + lanes[None, :] + 1, seed)
    even_mix, odd_mix = _key(table, 16 + lanes, seed), _key(table, 17 + lanes, seed)
    even = tl.load(table + 24 + lanes).to(tl.uint64, bitcast=True)
    odd = tl.load(table + 25 + lanes).to(tl.uint64, bitcast=True)
    for number in tl.range(0, 255, loop_unroll_factor=5):
        more_even, more_odd = _round(tl.load(data + number * 128 + words), even_key, odd_key)
        even, odd = _scramble(even + more_even, even_mix), _scramble(odd + more_odd, odd_mix)
    # The last stripe's key begins at byte 121 of the secret, and that of the last stage at byte 11.
    even_key = tl.where(stripes == 15, _odd_key(table, 15 + lanes, seed, 1)[None, :], even_key)
    odd_key = tl.where(stripes == 15, _odd_key(table, 16 + lanes, seed, 1)[None, :], odd_key)
    more_even, more_odd = _round(tl.load(data + 255 * 128 + words), even_key, odd_key)
    even = (even + more_even) ^ _odd_key(table, 1 + lanes, seed, 3)
    odd = (odd + more_odd) ^ _odd_key(table, 2 + lanes, seed, 3)
    total = tl.load(table + 32).to(tl.uint64, bitcast=True) + tl.sum((even * odd) ^ _high_half(even, odd), 0)
    total = (total ^ (total >> 37)) * tl.load(table + 33).to(tl.uint64, bitcast=True)
    tl.atomic_add(table + 34, (total ^ (total >> 32)).to(tl.int64, bitcast=True), sem="relaxed")


@triton.jit
def _high_half(a, b):
    a_low, b_low = a.to(tl.uint32).to(tl.uint64), b.to(tl.uint32).to(tl.uint64)
    middle = (a >> 32) * b_low + ((a_low * b_low) >> 32)
    other = a_low * (b >> 32) + middle.to(tl.uint32).to(tl.uint64)
    return (a >> 32) * (b >> 32) + (middle >> 32) + (other >> 32)


def hash_blocks(numbers: Array, pieces: list[Piece]) -> int:
    """The pieces must make up as many whole blocks as there are numbers."""
    device = device_of(pieces)
    sums = [_launch(numbers[blocks], batch, device) for blocks, batch in _batches(pieces, device)]
    return sum(int(each.item()) for each in sums) % (1 << 64)


def check(device: torch.device) -> None:
    """Builds the kernel, and raises an error if that fails or gives a wrong hash."""
    zeros = torch.zeros(BLOCK_BYTES, dtype=torch.uint8, device=device)
    if hash_blocks(np.ones(1, np.int64), [(zeros, 0, BLOCK_BYTES)]) != _HASH_OF_ZEROS:
        raise ArithmeticError("the kernel gives a wrong hash")


def _address(piece: Piece, at: int, device: torch.device) -> int | None:
    """`None` if it must be copied first. Its place in the batch is `at`, and whole blocks must be aligned."""
    source, start, end = piece
    if isinstance(source, bytes) or source.device != device or not source.is_contiguous():
        return None
    address = source.data_ptr() + start
    return None if (address - at) % 16 and end - start >= BLOCK_BYTES else address


_Placed = tuple[Piece, int | None]


def _batches(pieces: list[Piece], device: torch.device) -> Iterator[tuple[slice, list[_Placed]]]:
    """Runs of whole blocks that each need little scratch memory, and their pieces with their addresses."""
    batch: list[_Placed] = []
    first = at = scratch = 0
    for source, start, end in pieces:
        while start < end:
            address = _address((source, start, end), at, device)
            size = end - start
            if address is None or scratch >= _MOST_SCRATCH_BYTES:
                room = max(_MOST_SCRATCH_BYTES - scratch, 1)
                size = min(size, room + -(at + room) % BLOCK_BYTES)
            batch.append(((source, start, start + size), address))
            # A block needs a slot once a piece ends inside it.
            opens_a_slot = size >= -at % BLOCK_BYTES and (at + size) % BLOCK_BYTES
            scratch += (size if address is None else 0) + (BLOCK_BYTES if opens_a_slot else 0)
            at, start = at + size, start + size
            if scratch >= _MOST_SCRATCH_BYTES and at % BLOCK_BYTES == 0:
                yield slice(first, at // BLOCK_BYTES), batch
                batch, first, scratch = [], at // BLOCK_BYTES, 0
    if batch:
        yield slice(first, None), batch


def _launch(numbers: Array, batch: list[_Placed], device: torch.device) -> torch.Tensor:
    """Returns the sum as one int64 on the device, without waiting."""
    from_host, host_pieces = bytearray(), []
    bases: list[int] = []
    copies, ends, at = [], [], 0
    for (source, start, end), address in batch:
        if isinstance(source, bytes):
            from_host += bytes((at - len(from_host)) % 16)
            host_pieces.append(len(bases))
            base = len(from_host) - at
            from_host += source[start:end]
        elif address is None:
            copy = torch.empty(at % 16 + end - start, dtype=torch.uint8, device=device)[at % 16 :]
            copies.append(copy.copy_(bytes_of(source)[start:end]))
            base = copy.data_ptr() - at
        else:
            base = address - at
        at += end - start
        ends.append(at)
        bases.append(base)
    assert at == len(numbers) * BLOCK_BYTES
    rows = np.zeros((3, len(ends)), np.int64)
    rows[0], rows[1] = ends, bases
    is_seam = rows[0] % BLOCK_BYTES != 0
    seams, rows[2, is_seam] = np.unique(rows[0, is_seam] // BLOCK_BYTES, return_inverse=True)
    scratch = torch.empty(len(seams) * BLOCK_BYTES + 16, dtype=torch.uint8, device=device)
    head = -(-(len(_CONSTANTS) + rows.nbytes + numbers.nbytes) // 16) * 16
    table = torch.empty((head + len(from_host) + 7) // 8, dtype=torch.int64, device=device)
    rows[1, host_pieces] += table.data_ptr() + head
    content = b"".join([_CONSTANTS, rows.tobytes(), numbers.tobytes()]).ljust(head, b"\0") + from_host
    # PyTorch doesn't use pinned memory again until the copies from it have ended.
    staged = torch.empty(len(table), dtype=torch.int64, device="cpu", pin_memory=table.is_cuda)
    staged.numpy().view(np.uint8)[: len(content)] = np.frombuffer(content, np.uint8)
    table.copy_(staged, non_blocking=True)
    with torch.cuda.device(device if table.is_cuda else -1):
        _hash_blocks[(len(numbers),)](table, scratch.data_ptr(), len(ends), num_warps=1, enable_fp_fusion=False)
    return table[34].clone()
