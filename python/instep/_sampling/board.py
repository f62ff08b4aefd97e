"""Memory that a worker shares with its child processes, since any of them may read an `instep.data` set.

The worker publishes the job's plan, which all of them follow. Each notes where it reads, which may refute a statement.
"""

import contextlib
import enum
import fcntl
import gc
import json
import mmap
import os
import weakref
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import numpy as np

from .._native import memfd_create
from .._state.data_orders import Sizes, Source, Stage
from .._state.data_plan import Name, Plan
from .schedules import Schedule

_VARIABLE = "INSTEP_DATA_BOARD"
"""Tells a child that is not forked where the board is."""
_NAME = "data-board-of-instep"
_FARTHEST = 2**63 - 1


class Moment(enum.IntEnum):
    BETWEEN_STEPS = 0
    IN_A_STEP = 1
    IN_AN_EVALUATION = 2


_ROW = np.dtype(
    [
        ("key", np.int64, len(Source._fields)),
        # The `clock` when the data were last made, and when a step last read them.
        ("made", np.int64),
        ("read", np.int64),
        # The `step` in which they were last read at each of the `probes`.
        ("probed", np.int64, 2),
        # The same for any position that is not between those.
        ("strayed", np.int64),
        # One more than the highest position that has been read outside an evaluation.
        ("reach", np.int64),
        # Under 0.2.0 either of these gave other items.
        ("has_numpy_positions", np.int64),
        ("shards_before_joining", np.int64),
    ]
)
_HEADER = np.dtype(
    [
        # It counts attempts.
        ("clock", np.int64),
        # The clock in the step's first attempt. A later one may not read its samples again.
        ("step", np.int64),
        ("moment", np.int64),
        # The worker's first and last sample in this attempt.
        ("probes", np.int64, 2),
        ("version", np.int64),
    ]
)


class Board:
    """One file has a header and a row for each data set or mix. The other has the job's plan, as text."""

    def __init__(self, owner: int, table: int, text: int) -> None:
        self.owner = owner
        self._table, self._text = table, text
        self.header: Any = np.frombuffer(mmap.mmap(table, _HEADER.itemsize), _HEADER)[0]
        self._rows: Any = np.empty(0, _ROW)
        self._version, self._plan = 0, Plan()

    @classmethod
    def create(cls) -> "Board":
        table, text = memfd_create(_NAME), memfd_create(_NAME)
        os.write(table, bytes(_HEADER.itemsize))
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

    def index_of(self, key: Source) -> int:
        """If two processes add the same row at once, both use the first."""
        while not len(found := np.flatnonzero((self.rows()["key"] == key).all(axis=1))):
            row = np.zeros(1, _ROW)
            row["key"] = key
            os.write(self._table, row.tobytes())
        return int(found[0])

    def row(self, index: int) -> Any:
        return self._rows[index]

    def publish(self, plan: Plan) -> None:
        if plan is not self._plan:
            with self._locked(fcntl.LOCK_EX):
                os.ftruncate(self._text, os.pwrite(self._text, f"[{plan.orders.json},{plan.json}]".encode(), 0))
                self.header["version"] += 1
                self._version, self._plan = int(self.header["version"]), plan

    def plan(self) -> Plan:
        if self._version != self.header["version"]:
            with self._locked(fcntl.LOCK_SH):
                text = os.pread(self._text, os.fstat(self._text).st_size, 0)
                self._version, self._plan = int(self.header["version"]), Plan.from_lists(*json.loads(text))
        return self._plan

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
        before = int(self.header["moment"])
        self.header["moment"] = Moment.IN_A_STEP if for_the_step else Moment.IN_AN_EVALUATION
        try:
            yield
        finally:
            self.header["moment"] = before


class Made:
    """The data that this process has made for its present job, also those that it has dropped since."""

    def __init__(self) -> None:
        self.all: dict[Source, Schedule] = {}
        self.with_beginning: list[Schedule] = []
        self._mixed: set[Source] = set()
        self._sampled: set[Source] = set()

    def add(self, data: Schedule) -> None:
        if data.row not in self.all:
            self.all[data.row] = data
            self.with_beginning += [data] * (data.begins_at is not None)
            self._mixed.update(data.sources.values() if data.is_mix else ())

    def note_sampler(self, data: Schedule) -> None:
        self._sampled.add(data.row)

    def stands_alone(self, data: Schedule) -> bool:
        """A set that is only a part of a mix doesn't."""
        return data.row not in self._mixed or data.row in self._sampled

    def alone(self) -> list[Schedule]:
        return list(filter(self.stands_alone, self.all.values()))


_board = Board.of_the_worker() or Board.create()
_board.export()
_entries: "weakref.WeakSet[Entry]" = weakref.WeakSet()
_made = Made()


def board() -> Board:
    return _board


def made() -> Made:
    return _made


def begin_job() -> Board:
    """Forgets all about an earlier job of this process, or about that of its parent."""
    global _board, _made
    if _board.owner != os.getpid():
        _board = Board.create()
    _board.export()
    _board.publish(Plan())
    if _entries and _board.header["clock"]:
        # The sets of an earlier job may be garbage, and would count as made.
        gc.collect()
    _board.header["clock"] += 1
    _board.header["moment"] = Moment.BETWEEN_STEPS
    _board.rows()["has_numpy_positions"] = 0
    _made = Made()
    for entry in list(_entries):
        _made.add(entry.schedule)
    return _board


class Sampled(NamedTuple):
    """What a sampler of a set was known by, up to 0.3.0."""

    size: int
    fingerprint: int
    content: int


def sampled_as(data: Schedule, plan: Plan) -> dict[Name, Sampled]:
    """That had the batch sizes with which the job first read the set."""
    describers, found = {entry.schedule.row: entry.describe for entry in list(_entries)}, {}
    for name, source in data.sources.items():
        if (describe := describers.get(source)) and not name.twin:
            order = plan.orders.find(source.identity, source.sizes)
            found[name] = describe(order.stages[0].sizes if order else source.sizes)
    return found


class Entry:
    """The row of a data set or a mix, in whichever process it is."""

    def __init__(self, schedule: Schedule, describe: Callable[[Sizes], Sampled] | None = None) -> None:
        self.schedule = schedule
        self.describe = describe
        self._board, self._index = _board, _board.index_of(schedule.row)
        self._stages: tuple[Plan | None, tuple[Stage, ...]] = None, ()
        _entries.add(self)
        _made.add(schedule)

    def __reduce__(self) -> tuple[Any, ...]:
        return Entry, (self.schedule, self.describe)

    def _row(self) -> Any:
        if self._board is not _board:
            self._board, self._index = _board, _board.index_of(self.schedule.row)
        return _board.row(self._index)

    def note_made(self, shards_before_joining: int = 0) -> None:
        row = self._row()
        row["made"], row["shards_before_joining"] = _board.header["clock"], shards_before_joining

    def note_read(self, position: int, *, is_numpy: bool = False) -> None:
        clock, step, moment, probes, _ = _board.header.item()
        if moment == Moment.IN_AN_EVALUATION:
            return
        row = self._row()
        if position >= int(row["reach"]):
            row["reach"] = min(position + 1, _FARTHEST)
        if moment == Moment.IN_A_STEP:
            row["read"] = clock
            first, last = probes.tolist()
            if not first <= position <= last:
                row["strayed"] = step
            for index, probe in enumerate((first, last)):
                if position == probe:
                    row["probed"][index] = step
            if is_numpy:
                row["has_numpy_positions"] = 1

    def stages(self) -> tuple[Stage, ...]:
        """A set's batch sizes: the job's, and the program's own from the first pass that the job has not begun."""
        if (plan := _board.plan()) is not self._stages[0]:
            source = self.schedule.row
            order = plan.orders.find(source.identity, source.sizes)
            self._stages = plan, (Stage(0, source.sizes),) if order is None else order.stages_with(source.sizes)
        return self._stages[1]
