"""Memory that a worker shares with its child processes, since any of them may make or read an `instep.data` set.

Each notes there which data sets it has made and read. The worker publishes the job's orders, which all of them follow.
"""

import contextlib
import fcntl
import mmap
import os
import weakref
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np

from .._native import memfd_create
from .._state.data_orders import MIX_SIZES, DataOrders, Sizes, Stage

_VARIABLE = "INSTEP_DATA_BOARD"
"""Tells a child that is not forked where the board is."""
_NAME = "data-board-of-instep"


class Key(NamedTuple):
    """A data set as the program has described it."""

    identity: int
    """A digest of all that decides its order, except the batch sizes."""
    size: int
    begins_at: int
    """-1 if the program has not said."""
    global_batch: int
    micro_batch: int

    @property
    def sizes(self) -> Sizes:
        return Sizes(self.global_batch, self.micro_batch)


class MixStage(NamedTuple):
    """The positions for which a mix has one list of weights."""

    identity: int
    """A digest of all that decides its items, which includes the earlier stages."""
    start: int
    end: int
    only_set: int
    """The identity of a set that gives all items from position 0 on, as it would without a mix, or 0."""


ENDLESS = 2**62

_ROW = np.dtype(
    [
        ("key", np.int64, len(Key._fields)),
        # The value of `steps` when the set was last made, or 0 if that was for an earlier job.
        ("made_in", np.int64),
        # One more than the highest position that a step has read since the last report, or 0.
        ("end_in_a_step", np.int64),
        # Whether the first of those reads was in the first batch of a pass.
        ("begins_a_pass", np.int64),
        # One more than the last pass that has been read.
        ("passes", np.int64),
        # Under 0.2.0 either of these gave other items.
        ("has_numpy_positions", np.int64),
        ("shards_before_joining", np.int64),
        # Only a `MixStage` has these two.
        ("stage_end", np.int64),
        ("only_set", np.int64),
        # Whether it is a stage of a mix that any step of this worker has read.
        ("is_dealing", np.int64),
        # Whether the job had read any set of that mix by then.
        ("has_used_sets", np.int64),
    ]
)
_HEADER = np.dtype([("steps", np.int64), ("is_in_a_step", np.int64), ("version", np.int64)])


class Board:
    """One file has a header and a row for each data set. The other has the job's orders, as text."""

    def __init__(self, owner: int, table: int, text: int) -> None:
        self.owner = owner
        self._table, self._text = table, text
        self.header: Any = np.frombuffer(mmap.mmap(table, _HEADER.itemsize), _HEADER)[0]
        self._rows: Any = np.empty(0, _ROW)
        self._version, self._orders = 0, DataOrders()

    @classmethod
    def create(cls) -> "Board":
        table, text = memfd_create(_NAME), memfd_create(_NAME)
        os.write(table, np.array((1, 0, 0), _HEADER).tobytes())
        fcntl.fcntl(table, fcntl.F_SETFL, os.O_APPEND)
        return cls(os.getpid(), table, text)

    @classmethod
    def of_the_worker(cls) -> "Board | None":
        """`None` unless this process descends from a worker of the same host."""
        agent, _, numbers = os.environ.get(_VARIABLE, "").rpartition("|")
        if agent != os.environ.get("INSTEP_AGENT") or not numbers:
            return None
        owner, *files = map(int, numbers.split())
        table, text = (f"/proc/{owner}/fd/{file}" for file in files)
        # The worker may have ended, and another process may have its number.
        with contextlib.suppress(FileNotFoundError, PermissionError):
            if _NAME in os.readlink(table):
                return cls(owner, os.open(table, os.O_RDWR | os.O_APPEND), os.open(text, os.O_RDWR))
        return None

    def export(self) -> None:
        if (agent := os.environ.get("INSTEP_AGENT")) and self.owner == os.getpid():
            os.environ[_VARIABLE] = f"{agent}|{self.owner} {self._table} {self._text}"

    def rows(self) -> Any:
        size = os.fstat(self._table).st_size
        if (count := (size - _HEADER.itemsize) // _ROW.itemsize) > len(self._rows):
            self._rows = np.frombuffer(mmap.mmap(self._table, size), _ROW, count, _HEADER.itemsize)
        return self._rows

    def index_of(self, key: Key) -> int:
        """If two processes add the same row at once, both use the first."""
        while not len(found := np.flatnonzero((self.rows()["key"] == key).all(axis=1))):
            row = np.zeros(1, _ROW)
            row["key"] = key
            os.write(self._table, row.tobytes())
        return int(found[0])

    def row(self, index: int) -> Any:
        return self._rows[index]

    def publish(self, orders: DataOrders) -> None:
        if orders is not self._orders:
            with self._locked(fcntl.LOCK_EX):
                os.ftruncate(self._text, os.pwrite(self._text, orders.json.encode(), 0))
                self.header["version"] += 1
                self._version, self._orders = int(self.header["version"]), orders

    def orders(self) -> DataOrders:
        if self._version != self.header["version"]:
            with self._locked(fcntl.LOCK_SH):
                text = os.pread(self._text, os.fstat(self._text).st_size, 0)
                self._version, self._orders = int(self.header["version"]), DataOrders.from_json(text.decode())
        return self._orders

    @contextlib.contextmanager
    def _locked(self, kind: int) -> Iterator[None]:
        fcntl.lockf(self._text, kind)
        try:
            yield
        finally:
            fcntl.lockf(self._text, fcntl.LOCK_UN)

    @contextlib.contextmanager
    def reading(self, *, for_the_step: bool) -> Iterator[None]:
        """Says whether what is read meanwhile is the job's data. What an evaluation reads is not."""
        before, self.header["is_in_a_step"] = int(self.header["is_in_a_step"]), for_the_step
        try:
            yield
        finally:
            self.header["is_in_a_step"] = before


_board = Board.of_the_worker() or Board.create()
_board.export()
_entries: "weakref.WeakSet[Entry]" = weakref.WeakSet()


def board() -> Board:
    return _board


def begin_job() -> Board:
    """Forgets all about an earlier job of this process, or about that of its parent."""
    global _board
    if _board.owner != os.getpid():
        _board = Board.create()
    _board.export()
    _board.publish(DataOrders())
    _board.header["steps"], _board.header["is_in_a_step"] = 1, 0
    rows = _board.rows()
    for name in "made_in", "end_in_a_step", "passes", "has_numpy_positions", "shards_before_joining", "is_dealing":
        rows[name] = 0
    for entry in list(_entries):
        entry.note_made()
    return _board


class Entry:
    """A data set's row of the board, in whichever process it is."""

    def __init__(self, key: Key, shards_before_joining: int = 0) -> None:
        self.key = key
        self.shards_before_joining = shards_before_joining
        self._period = 2**62 // key.size * key.size
        """The positions of a set that begins late may not fit into a row."""
        self._board, self._index = _board, _board.index_of(key)
        self._stages: tuple[DataOrders | None, tuple[Stage, ...]] = None, ()
        _entries.add(self)
        if not self._row()["made_in"]:
            self.note_made()

    def __reduce__(self) -> tuple[Any, ...]:
        return Entry, (self.key, self.shards_before_joining)

    def _row(self) -> Any:
        if self._board is not _board:
            self._board, self._index = _board, _board.index_of(self.key)
        return _board.row(self._index)

    def note_made(self) -> None:
        row = self._row()
        row["made_in"], row["shards_before_joining"] = _board.header["steps"], self.shards_before_joining

    def note_read(self, position: int, *, is_numpy: bool) -> None:
        row, lap = self._row(), position // self.key.size
        if row["passes"] <= lap:
            row["passes"] = lap + 1
        if not row["made_in"]:
            self.note_made()
        if _board.header["is_in_a_step"]:
            if not (end := row["end_in_a_step"]):
                row["begins_a_pass"] = position % self.key.size < self.key.global_batch
            row["end_in_a_step"] = max(end, position % self._period + 1)
            if is_numpy:
                row["has_numpy_positions"] = 1

    def stages(self) -> tuple[Stage, ...]:
        """The job's, and the program's own sizes from the first pass that the job has not begun."""
        if (orders := _board.orders()) is not self._stages[0]:
            order = orders.find(self.key.identity, sizes := self.key.sizes)
            self._stages = orders, (Stage(0, sizes),) if order is None else order.stages_with(sizes)
        return self._stages[1]


class MixStageEntry(Entry):
    def __init__(self, stage: MixStage) -> None:
        self._stage = stage
        super().__init__(Key(stage.identity, 1, stage.start, *MIX_SIZES))
        self.note_made()

    def __reduce__(self) -> tuple[Any, ...]:
        return MixStageEntry, (self._stage,)

    def note_made(self) -> None:
        super().note_made()
        row = self._row()
        row["stage_end"], row["only_set"] = self._stage.end, self._stage.only_set

    def is_first_read_in_a_step(self) -> bool:
        """Another mix may share this stage, and end it elsewhere."""
        row = self._row()
        return bool(_board.header["is_in_a_step"] and not (row["is_dealing"] and row["stage_end"] == self._stage.end))

    def note_dealing(self, *, has_used_sets: bool) -> None:
        self.note_made()
        self._row()["has_used_sets"] = has_used_sets
        self._row()["is_dealing"] = 1
