"""Appends to a history, in the format of crates/check/src/history.rs."""

import os
import time
import zlib
from collections.abc import Sequence
from enum import IntEnum

import instep

ROSTER_KEEPERS = 16

Field = int | str | Sequence[int | str | range]


class Record(IntEnum):
    """In the order of the Rust enum. Each takes the fields that it has there, in their order."""

    JOINED = 0
    OFFER = 1
    APPLIED = 2
    RECEIPT = 3
    REFUSED = 4
    ROSTER = 5
    WRONG = 6
    WAITED = 7
    MISMATCH = 8
    ENDED = 9
    REFUSED_FOR_MISMATCH = 10
    SUBMITTED = 11
    RESTORED = 12
    IMPORTED = 13


def _encode(out: bytearray, fields: Sequence[Field]) -> None:
    """As postcard does: numbers are varints, and strings and lists start with their length."""
    for field in fields:
        if isinstance(field, int):
            while field > 127:
                out.append(field & 127 | 128)
                field >>= 7
            out.append(field)
        elif isinstance(field, str):
            text = field.encode()
            _encode(out, [len(text)])
            out += text
        elif isinstance(field, range):
            _encode(out, [field.start, field.stop])
        else:
            _encode(out, [len(field), *field])


def ranges(samples: Sequence[int]) -> list[range]:
    """The runs of consecutive positions."""
    runs: list[range] = []
    first = 0
    for end in range(1, len(samples) + 1):
        if end == len(samples) or samples[end] != samples[end - 1] + 1:
            runs.append(range(samples[first], samples[end - 1] + 1))
            first = end
    return runs


class Writer:
    """Goes on with a history whose first frame is there already. Times are those of `time.monotonic`."""

    def __init__(self, path: str, born_us: int) -> None:
        self._file = os.open(path, os.O_WRONLY | os.O_APPEND)
        self._born = born_us / 1e6
        self._pending = bytearray()
        self._roster: tuple[int, list[str], int] = (-1, [], 0)

    def hold(self, at: float, record: Record, *fields: Field) -> None:
        """Holds a record back for the next `write`."""
        body = bytearray()
        _encode(body, (max(0, int((at - self._born) * 1e6)), record, *fields))
        _encode(self._pending, [len(body)])
        self._pending += zlib.crc32(body).to_bytes(4, "little") + body

    def write(self, record: Record, *fields: Field) -> None:
        self.hold(time.monotonic(), record, *fields)
        self.flush()

    def flush(self) -> None:
        while self._pending:
            del self._pending[: os.write(self._file, self._pending)]

    def write_receipt(self, receipt: instep.Receipt) -> None:
        """It needs nothing but the receipt, so it can be called at any time after the step."""
        roster = self.note_roster(receipt.epoch, receipt.rank, receipt.members)
        samples = ranges(receipt.samples), receipt.cursor.next, receipt.cursor.owed
        self.write(Record.RECEIPT, receipt.step, receipt.epoch, receipt.rank, roster, *samples)

    def note_roster(self, epoch: int, rank: int, members: list[str]) -> int:
        """Returns the hash of the members, and puts them in the history if they are new and it is our turn."""
        if self._roster[:2] != (epoch, members):
            self._roster = epoch, members, zlib.crc32("\n".join(members).encode())
            if rank % -(-len(members) // ROSTER_KEEPERS) == 0:
                self.hold(time.monotonic(), Record.ROSTER, epoch, members)
        return self._roster[2]
