"""The model and the optimizer. An update is digested and stirred in a block at a time, while that is in cache."""

import os
import time
from typing import Any, NamedTuple

import numpy as np

import instep

from .history import Record, Writer
from .plan import Plan, Tensor
from .recipe import BLOCK_BYTES, ROW_BYTES, ROW_WORDS, Array, Digest, mix

Piece = tuple[str, slice | None, memoryview]
"""Part of a block: a tensor's name (none for padding), which of its elements (`None` for all), and the zeros that take
their place if the update lacks it. Plain tuples unpack fastest."""


class Block(NamedTuple):
    pieces: list[Piece]
    share: Array
    """The rows of state that depend on this block of the update."""
    planes: list[Array]
    """Those rows in runs as long as the block. Each takes in the one before."""


def _cut(tensors: list[Tensor]) -> list[list[Piece]]:
    """The pieces of each block of the flat update."""
    zeros = memoryview(bytes(BLOCK_BYTES))
    blocks: list[list[Piece]] = []

    def add(name: str, start: int, end: int, size: int) -> None:
        at = start
        while at < end:
            if at % BLOCK_BYTES == 0:
                blocks.append([])
            stop = min(end, len(blocks) * BLOCK_BYTES)
            part = None if (at, stop) == (start, end) else slice((at - start) // size, (stop - start) // size)
            blocks[-1].append((name, part, zeros[: stop - at]))
            at = stop

    end = 0
    for tensor in sorted(tensors, key=lambda tensor: tensor.start):
        add("", end, tensor.start, 1)
        add(tensor.name, tensor.start, tensor.end, (tensor.end - tensor.start) // tensor.elements)
        end = tensor.end
    add("", end, end + -end % ROW_BYTES, 1)
    return blocks


class State:
    def __init__(self, plan: Plan, history: Writer) -> None:
        # How many updates were applied, and a hash of them in order, which starts out different in each worker.
        self._head = np.array([0, int.from_bytes(os.urandom(8), "little")], np.uint64)
        body = np.zeros((max(1, -(-plan.state_bytes // ROW_BYTES)), ROW_WORDS), np.uint64)
        self.arrays = {"head": self._head, "body": body}
        self._in_apply_s = 0.0
        self._own_head = self._head.tolist()
        self._history = history
        self._give_way_s = plan.give_way_s
        self._names = frozenset(tensor.name for tensor in plan.tensors)

        self._blocks: list[Block] = []
        update_rows, row = -(-max(tensor.end for tensor in plan.tensors) // ROW_BYTES), 0
        for pieces in _cut(plan.tensors):
            rows = sum(len(zeros) for _, _, zeros in pieces) // ROW_BYTES
            share = body[row * len(body) // update_rows : (row + rows) * len(body) // update_rows]
            self._blocks.append(Block(pieces, share, [share[at : at + rows] for at in range(0, len(share), rows)]))
            row += rows
        self._of_update, self._of_body = Digest(len(self._blocks)), Digest(len(self._blocks))
        self._digest = 0
        self._digested_head: list[int] | None = None

    @property
    def depth(self) -> int:
        return int(self._head[0])

    def note_restore(self) -> None:
        """Records a restore if there has been one. It is made in place with no word to us, but the head shows it."""
        if (head := self._head.tolist()) != self._own_head:
            self._own_head, self._in_apply_s = head, 0.0
            self._history.write(Record.RESTORED, self.depth)

    def take_time_in_apply(self) -> float:
        """How long the last `apply` took, if it led to this state and has run since this was last asked."""
        seconds, self._in_apply_s = self._in_apply_s, 0.0
        return seconds

    def digest(self) -> int:
        if self._head.tolist() != self._digested_head:
            for block, columns in zip(self._blocks, self._of_body.columns, strict=True):
                np.add.reduce(block.share, out=columns)
            self._finish_digest()
        return self._digest

    def _finish_digest(self) -> None:
        depth, chain = self._digested_head = self._head.tolist()
        self._digest = mix(mix(self._of_body.finish() ^ depth) ^ chain)

    def apply(self, update: instep.Update) -> None:
        self.note_restore()
        start = time.monotonic()
        if self._give_way_s and not update.replayed:
            time.sleep(self._give_way_s)
        result = self._absorb(update)
        fields = update.step, update.epoch, update.replayed, result, self.depth, self._digest
        self._history.hold(start, Record.APPLIED, *fields, int((time.monotonic() - start) * 1e6))
        self._history.flush()
        self._own_head = self._head.tolist()
        self._in_apply_s = time.monotonic() - start

    def _count_gradients(self, update: instep.Update) -> int:
        return len(update)

    def _absorb(self, update: instep.Update) -> int:
        """Returns the digest of the update."""
        depth = self.depth + 1
        count = self._count_gradients(update)
        names = self._names if count == len(self._names) else self._names.intersection(update)
        for block, of_update, of_body in zip(self._blocks, self._of_update.columns, self._of_body.columns, strict=True):
            pieces: list[Any] = [
                zeros if name not in names else update[name] if part is None else update[name][part]
                for name, part, zeros in block.pieces
            ]
            source: Array = np.frombuffer(b"".join(pieces), np.uint64).reshape(-1, ROW_WORDS)
            np.add.reduce(source, out=of_update)
            for turn, plane in enumerate(block.planes, depth):
                source = (np.bitwise_xor if turn % 2 else np.add)(plane, source[: len(plane)], plane)
            np.add.reduce(block.share, out=of_body)
        # A tensor that has no place must still show.
        result = (self._of_update.finish() + count - len(names)) % 2**64
        self._head[:] = np.array([depth, mix(int(self._head[1]) ^ result)], np.uint64)
        self._finish_digest()
        return result
