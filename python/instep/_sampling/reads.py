"""What a worker's processes have read in one attempt. That gives a loop its default, and may refute a statement."""

from dataclasses import dataclass, field, replace

from .._state.data_orders import MIX_SIZES, Source
from . import refusals
from .board import Board, made
from .schedules import Schedule, Statement


@dataclass
class Loop:
    """What one loop over `job.steps` has stated. It holds until the loop states something else."""

    statement: Statement | None = None
    is_default: bool = True
    named: tuple[Schedule, ...] | None = None
    """The arguments of `step.use`. Whatever else the steps read is only evaluated."""
    at_jobs_positions: set[Source] = field(default_factory=set)
    """The rows of the data that its last step has read there."""
    has_read_nothing: bool = False
    """Whether it has had samples, and no statement. Only the job's own data can then become its default."""
    first_clock: int = 0
    """The board's in the loop's first attempt."""


class Reads:
    def __init__(self, board: Board, dealt: int, samples: list[int], *, is_retry: bool) -> None:
        """Begins the attempt."""
        self._board, self._dealt = board, dealt
        self._last = samples[-1] if samples else -1
        self._is_one_run = bool(samples) and samples[0] > 0 and self._last - samples[0] < len(samples)
        """Whether a read between the first and last sample shows anything. Many other orders begin at 0 too."""
        self.is_shuffled = False
        """Whether a sampler gives other indexes than the positions, and so may read anywhere."""
        board.header["probes"] = (samples[0] if samples else -1, self._last)
        board.header["clock"] += 1
        self._clock = int(board.header["clock"])
        if not is_retry:
            board.header["step"] = self._clock
        self._reach = board.rows()["reach"].copy()

    def _reach_before(self, index: int) -> int:
        return int(self._reach[index]) if index < len(self._reach) else 0

    def has_read(self, data: Schedule) -> bool:
        return bool(self._board.row(self._board.index_of(data.row))["read"] == self._clock)

    def has_read_ahead(self, data: Schedule) -> bool:
        return int(self._board.row(self._board.index_of(data.row))["reach"]) > self._dealt

    def are_at_jobs_positions(self, data: Schedule, *, as_before: bool = False) -> bool:
        """Whether the worker's samples have been read, in this attempt or by a loader that fetches ahead."""
        index = self._board.index_of(data.row)
        first, last = (self._board.row(index)["probed"] == self._board.header["step"]).tolist()
        if last and (first or self._board.header["probes"][0] < data.row.begins_at):
            return True
        if self.is_shuffled:
            return False
        return self.has_read_ahead(data) if as_before else self._reach_before(index) > self._last

    def are_only_samples(self, data: Schedule) -> bool:
        """Whether some of the worker's samples have been read, and nothing else. A loop may leave bad items out."""
        has_strayed = self._board.row(self._board.index_of(data.row))["strayed"] == self._board.header["step"]
        return self._is_one_run and self.has_read(data) and not (has_strayed or self.is_shuffled)

    def _all(self) -> list[tuple[Schedule, bool]]:
        """The data that the attempt has read, and whether it has made them too."""
        rows = self._board.rows()
        read = rows[rows["read"] == self._clock]
        return [(schedule_of(Source(*row["key"].tolist())), bool(row["made"] == self._clock)) for row in read]

    def default(self) -> Statement | None:
        """The one data set or mix that has been read, and any that follow it by `begins_at`."""
        read = self._all()
        older = [data for data, is_new in read if not is_new]
        probed = [data for data, _ in read if self.are_at_jobs_positions(data)]
        statement = Statement.of(older or probed or [data for data, _ in read])
        if statement.beside:
            refusals.not_stated(statement.beside[0])
        return statement if statement.main else None

    def check_are_stated(self, statement: Statement) -> None:
        """A step that has read its samples may also make and read other data, such as a held-out set."""
        for data, is_new in self._all():
            is_stated = any(data.row == each.row for each in (*statement.main, *statement.beside))
            if not (is_stated or (is_new and self._has_its_samples(statement))):
                refusals.not_stated(data)

    def check_are_its_own(self) -> None:
        """For a loop that trains on no `instep.data`. A step may read those that it makes."""
        for data, is_new in self._all():
            if not is_new:
                refusals.not_stated(data)

    def _has_its_samples(self, statement: Statement) -> bool:
        data = statement.data_at(self._last)
        return bool(statement.turn or (data and self.are_at_jobs_positions(data)))

    def check_is_true(self, statement: Statement) -> None:
        """A step that has read none of the data that it names must not have read its samples from others."""
        stated = (*statement.main, *statement.beside)
        if not any(self.has_read(data) or self.has_read_ahead(data) for data in stated):
            for data, _ in self._all():
                if self.are_at_jobs_positions(data):
                    refusals.false_statement(data)

    def check_none_is_ahead(self, instead_of: Schedule, loop: Loop) -> None:
        """For a loop that has stopped reading its data. It may have made others, and read them between its steps."""
        rows = self._board.rows()
        for row in rows[rows["reach"] > 0]:
            if (key := Source(*row["key"].tolist())) != instead_of.row and row["made"] >= loop.first_clock:
                refusals.not_stated(made().all.get(key))


def schedule_of(row: Source) -> Schedule:
    """A row says all about a set that another process has made, but not about a mix."""
    if row not in made().all and row.sizes == MIX_SIZES:
        refusals.not_stated(None)
    return made().all.get(row) or Schedule.of_set(row)


def with_successors(statement: Statement, first: int, end: int) -> Statement:
    """Adds each set that the program has made with a `begins_at` among these positions."""
    later = [data for data in made().with_beginning if first <= data.row.begins_at < end and made().stands_alone(data)]
    return replace(statement, main=Statement.of([*statement.main, *later]).main) if later else statement
