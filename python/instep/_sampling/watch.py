"""Compares the `instep.data` sets that a worker's step has read with the job's, before that step can be agreed.

| the step has read | what happens |
| --- | --- |
| a set that the job is using | It has got the job's order, whatever its batch sizes are. |
| another, and the program has made all that the job is using | It enters the job. |
| another, whose `begins_at` is not before this step | It enters the job. |
| another, at the start of a pass, and the job has finished a pass of each that the program lacks | It enters the job. |
| one whose pass the job has finished, at the end of a pass or the start of one | It has got the job's order. |
| another, and a new sampler begins a pass with this step | It enters the job. |
| another | `StateMismatch`. |
| another than a second member, and neither has made the other's | `StateMismatch`. |
| one of several that the job tells apart only by their batch sizes, which have changed | `StateMismatch`. |
| two that share an order, and begin a pass with different sizes | `StateMismatch`. |

`mixes.py` has the rules for the weights of a mix.
"""

import collections
import contextlib
import functools
from typing import Any, NamedTuple, NoReturn

import numpy as np

from .. import _native
from .._arrays.tensors import Array
from .._errors import MismatchError, Refused, StateMismatch
from .._state.data_orders import DataOrder, DataOrders, Sizes
from .._state.structure import Structure
from .board import Key, begin_job
from .mixes import Stages
from .reports import FURTHER, FURTHER_COUNT, MOST_NEW, NAME, ONLY_MADE, New, Report, from_rows, to_further

_HARM = "so some items would be trained twice and others never"
_SAME_EVERYWHERE = "hint: give every worker the same data and options, and don't add a rank to the seed"


class _Matches(NamedTuple):
    """For each row of the board, the job's order that it follows. A step then visits only the rows that it has read."""

    orders: DataOrders
    indexes: Array
    """-1 if the job has none."""
    passes: Array

    @staticmethod
    def of(orders: DataOrders, rows: Any) -> "_Matches":
        found = [orders.find(key.identity, key.sizes) for key in map(Key._make, rows["key"].tolist())]
        indexes = [orders.indexes[order] if order else -1 for order in found]
        passes = [order.passes if order else np.iinfo(np.int64).max for order in found]
        return _Matches(orders, np.array(indexes, np.int64), np.array(passes, np.int64))


class DataWatch:
    def __init__(self) -> None:
        self.board = begin_job()
        self._structure: Structure
        self._matches = _Matches.of(DataOrders(), self.board.rows())
        self._has_had_a_step = False
        self._has_resumed = False
        self._step: object = None
        self._samples: list[int] = []
        self.has_new_sampler = False
        """Whether one takes over from the job's in this step, which shows that other data are meant."""
        self._reports = False
        """Whether its steps have a `Report`. Those of a job without `instep.data` are spared it."""
        self._number = 0
        self._gathers_in: int | None = None
        """The step in which some member is known to have further sets."""

    def follow(self, structure: Structure) -> None:
        """Gives the job's orders to every process of this worker."""
        self._structure = structure
        self.board.publish(structure.data)

    def begin_loop(self) -> None:
        self._reports |= bool(self.board.rows()["made_in"].any())

    def begin_step(self, step: object, number: int, samples: list[int]) -> None:
        self._number, self._samples, self.has_new_sampler = number, samples, False
        self.board.publish(self._structure.data)
        header, self._step = self.board.header, step
        if not self._has_had_a_step:
            self._has_had_a_step, self.board.rows()["passes"] = True, 0
            self._has_resumed = number > 1
        header["steps"] += 1
        header["is_in_a_step"] = 1

    def end_step(self, step: object) -> None:
        """A loop that was left may be closed only after another has begun a step."""
        if step is self._step:
            self.board.header["is_in_a_step"], self._step = 0, None

    def note_refusal(self, refusal: BaseException | None) -> bool:
        """Whether only some members had a report, or further sets. All see that mismatch, and then send those too."""
        if not (isinstance(refusal, MismatchError) and refusal.tensor in (NAME, FURTHER_COUNT)):
            return False
        self._reports = True
        if refusal.tensor == FURTHER_COUNT:
            self._gathers_in = refusal.step
        return True

    def report(self) -> "OwnReport | None":
        rows, orders = self.board.rows(), self._structure.data
        if not (self._reports or orders.all or (len(rows) and rows["end_in_a_step"].any())):
            return None
        if self._matches.orders is not orders or len(self._matches.indexes) != len(rows):
            self._matches = _Matches.of(orders, rows)
        return OwnReport(
            self._structure,
            rows,
            self._matches,
            self._samples,
            has_new_sampler=self.has_new_sampler,
            is_older_job=self._has_resumed and not orders.all,
            gathers=self._gathers_in == self._number,
        )


class OwnReport:
    """This worker's report to one step."""

    def __init__(
        self,
        structure: Structure,
        rows: Any,
        matches: _Matches,
        samples: list[int],
        *,
        has_new_sampler: bool,
        is_older_job: bool,
        gathers: bool,
    ) -> None:
        """An older job has had steps without saving an order, as under an earlier release.

        `gathers` says that another member has further sets.
        """
        self._gathers = gathers
        self._structure = structure
        self._rows = rows
        self._has_new_sampler = has_new_sampler
        self._orders = structure.data
        self._report = Report(self._orders)
        self._entering: dict[Key, Any] = {}
        """The sets that the step has read and the job is not using, with their rows."""
        self._resized: list[int] = []
        """The orders in which the step has begun a pass with new sizes."""
        self._beginning: dict[int, Key] = {}
        """For each order in which the step has begun a pass, the set that has."""
        self._new: list[New] = []
        self._needed: dict[Key, int] = {}
        """The sets that must enter with this step, and their passes."""
        self._handles: dict[str, int] = {}
        self._stages = Stages(rows, self._orders)
        self._stages.note_samples(samples)
        if samples:
            self._report.set_first_position(samples[0])
            if conflict := self._stages.conflict():
                _refuse(conflict)
        for each in ((rows["end_in_a_step"] > 0) | (rows["passes"] > matches.passes)).nonzero()[0].tolist():
            self._note(rows[each], int(matches.indexes[each]))
        if self._new:
            newest = matches.indexes[rows["made_in"] == rows["made_in"].max()]
            self._report.uses["is_among_newest"][newest[newest >= 0]] = 1
            made = set(map(Key._make, rows["key"][(rows["made_in"] > 0) & (matches.indexes < 0)].tolist()))
            self._needed = _needed(self._new, made, is_older_job=is_older_job)
            self._report.offer(_offer(self._needed, made))

    def _note(self, row: Any, index: int) -> None:
        key, end, passes = Key(*row["key"].tolist()), int(row["end_in_a_step"]), int(row["passes"])
        order = self._orders.all[index] if index >= 0 else None
        if order and (order.is_in_use or _goes_on_where_it_stopped(order, row)):
            row["end_in_a_step"] = 0
        elif end:
            self._entering[key] = row
        if order is None:
            self._new.append(New(key, passes))
            return
        if end and len(alike := self._orders.by_identity[key.identity]) > 1:
            self._check_are_told_apart(key, order, alike)
        use = self._report.uses[index]
        use["end"] = max(use["end"], end)
        if end and passes > order.passes:
            self._check_begins_pass_alone(key, index)
        if passes > max(order.passes, use["passes"]):
            use["passes"], use["sizes"], use["negated_sizes"] = passes, key.sizes, np.negative(key.sizes)
            self._resized += [index] * (key.sizes != order.stages[-1].sizes)

    def _check_begins_pass_alone(self, key: Key, index: int) -> None:
        other = self._beginning.setdefault(index, key)
        # With one lane, all sizes give the same order.
        if other != key and any(each.global_batch != each.micro_batch for each in (key, other)):
            _refuse(
                f"this step begins a pass of {_in_full(key)}, and of {_in_full(other)}. They share one order in the "
                f"job, {_HARM}\nhint: give them the same global_batch and micro_batch"
            )

    def _check_are_told_apart(self, key: Key, own: DataOrder, alike: list[DataOrder]) -> None:
        rows = self._rows[(self._rows["made_in"] > 0) & (self._rows["key"][:, 0] == key.identity)]
        made = {Key(*each).sizes for each in rows["key"].tolist()}
        if _may_be_confused(key.sizes, own, alike, made):
            jobs = {order.stages[-1].sizes for order in alike}
            sizes = " and ".join("global_batch={}, micro_batch={}".format(*each) for each in sorted(jobs))
            _refuse(
                f"the job has {len(alike)} orders of {_described(key)}, and only their batch sizes say which is "
                f"which. This worker has other sizes, {_HARM}\nhint: leave these data sets their sizes, which are "
                f"{sizes}. Those of join() may change all the same"
            )

    def submit(self, job: _native.Job, ticket: int) -> None:
        """Waits for the others' reports only if this one would change an order. It may be called again."""
        handle = self._submit_once(job, ticket, NAME, self._report.numbers, "max")
        if not (self._entering or self._resized or self._gathers):
            return
        with contextlib.suppress(Refused):
            result = Report(self._orders, job.wait(ticket, handle))
            self._check(result)
            listed = dict(result.offers()[0])
            further = [New(*each) for each in sorted(self._needed.items()) if listed.get(each[0], ONLY_MADE) < each[1]]
            if further or self._gathers:
                self._gather(job, ticket, further)
        self._entering, self._resized, self._gathers = {}, [], False

    def _submit_once(self, job: _native.Job, ticket: int, name: str, numbers: Array, op: str) -> int:
        if name not in self._handles:
            self._handles[name] = job.submit(ticket, name, numbers, op, 0)
        return self._handles[name]

    def _gather(self, job: _native.Job, ticket: int, own: list[New]) -> None:
        """Members that have no further sets learn of these by a mismatch, and take part in the next attempt."""
        count = job.wait(ticket, self._submit_once(job, ticket, FURTHER_COUNT, np.array([len(own)], np.int64), "max"))
        _, rank, members, _ = job.membership(ticket)
        numbers = to_further(own, int(count[0]), rank, len(members))
        for theirs in job.wait(ticket, self._submit_once(job, ticket, FURTHER, numbers, "sum")):
            self._check_reads_the_same(from_rows(theirs))

    @functools.cached_property
    def _made(self) -> set[Key]:
        return set(map(Key._make, self._rows["key"][self._rows["made_in"] > 0].tolist()))

    def _check_reads_the_same(self, offer: list[New]) -> None:
        theirs = dict.fromkeys(each.key for each in offer if each.passes)
        only_theirs = [key for key in theirs if key not in self._made]
        only_own = [each.key for each in self._new if each.key not in theirs]
        if only_theirs and only_own:
            _refuse(
                f"this worker reads {_in_full(only_own[0])}, and another reads {_in_full(only_theirs[0])}, "
                f"{_HARM}\n{_SAME_EVERYWHERE}. Sort any list of files"
            )

    def _check(self, result: Report) -> None:
        if conflict := self._stages.conflict(result):
            _refuse(conflict)
        identities = {key.identity for key in self._made}
        lacking = [order for order in self._orders.all if order.is_in_use and order.identity not in identities]
        unfinished = [order for order in lacking if not result.is_finished(order)]
        for key, row in self._entering.items():
            replaced = unfinished if row["begins_a_pass"] else lacking
            if replaced and not self._has_new_sampler and key.begins_at < result.first_position:
                _refuse(_other_data(key, replaced[0], result.first_position))
            if self._structure.began_earlier and self._orders.find(key.identity, key.sizes) is None:
                _check_is_read_as_ever(key, row, result.first_position)
        for offer in result.offers():
            self._check_reads_the_same(offer)
        if any(map(result.has_several_sizes, self._resized)):
            _refuse(
                f"the members give their data set different batch sizes for its next pass, {_HARM}\n{_SAME_EVERYWHERE}"
            )


def _needed(read: list[New], made: set[Key], *, is_older_job: bool) -> dict[Key, int]:
    """An older job may have read each of two sets that differ only in their sizes. Neither may take the other's."""
    counts = collections.Counter(key.identity for key in made)
    return dict.fromkeys([key for key in made if is_older_job and counts[key.identity] > 1], 0) | dict(read)


def _offer(needed: dict[Key, int], made: set[Key]) -> list[New]:
    """All sets without an order, if they fit. Members that have read different ones then still offer equal lists."""
    passes = dict.fromkeys(made, ONLY_MADE) | needed
    return sorted(map(New._make, (passes if len(passes) <= MOST_NEW else needed).items()))[:MOST_NEW]


def _may_be_confused(sizes: Sizes, own: DataOrder, alike: list[DataOrder], made: set[Sizes]) -> bool:
    """Whether a set with these sizes may belong to another of the orders than `own`, which it has taken.

    An order that is neither in use nor finished may be that of a set which is only evaluated.
    """
    jobs = {order.stages[-1].sizes for order in alike}
    trained = {order.stages[-1].sizes for order in alike if order.is_in_use or order.is_finished}
    new, gone = made - jobs, jobs - made
    if not (own.is_in_use or own.is_finished):
        return bool(gone & trained or (new and gone))
    if sizes in jobs:
        return bool(new and gone & trained)
    is_the_only_change = len(new) == 1 and gone == trained == {own.stages[-1].sizes}
    return bool(gone) and not is_the_only_change


def _goes_on_where_it_stopped(order: DataOrder, row: Any) -> bool:
    return order.is_finished and bool(row["begins_a_pass"] or order.read_up_to(int(row["end_in_a_step"])).is_finished)


def _refuse(message: str) -> NoReturn:
    _native.note_wrong_arguments()
    raise StateMismatch(message)


def _described(data: Key | DataOrder) -> str:
    beginning = f", begins_at={data.begins_at}" if data.begins_at >= 0 else ""
    return f"the data set {data.identity & 0xFFFFFFFF:08x} ({data.size} items{beginning})"


def _in_full(key: Key) -> str:
    return f"{_described(key)} with global_batch={key.global_batch} and micro_batch={key.micro_batch}"


def _other_data(key: Key, jobs: DataOrder, position: int) -> str:
    return (
        f"this worker reads {_described(key)}, but the job has trained on {_described(jobs)}. Their shards, seeds or "
        f"windows differ, {_HARM}\n"
        "hint: give every worker and every run the same data, and sort any list of files. To change the data on "
        f"purpose, pass begins_at={position} to the new data set, in this run and all later ones. It then begins a "
        "pass with this step, and takes the job's positions. If the program uses both, make both before its loop. If "
        "the new one is only for evaluation, read it between two steps"
    )


def _check_is_read_as_ever(key: Key, row: Any, position: int) -> None:
    """A state of 0.2.0 doesn't say how its data were read, and two ways of reading gave other items then."""
    if shards := row["shards_before_joining"]:
        _refuse(
            f"this stream's {shards} short shards would be joined, but the job began under 0.2.0, which did not join "
            f"them, {_HARM}\nhint: pass shards={shards} to from_huggingface to keep the job's items. For a stream that "
            "the job has not read yet, pass a smaller number"
        )
    if row["has_numpy_positions"] and key.begins_at < position:
        _refuse(
            "this program gives NumPy integers to a data set with a window. The job began under 0.2.0, where those "
            f"had another order, {_HARM}\nhint: pass begins_at={position} to the data set, in this run and all later "
            "ones. It then begins a pass with this step"
        )
