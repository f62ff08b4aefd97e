"""One try at one step: what a worker submits to it, and how it learns the verdict."""

import contextlib
import reprlib
from collections.abc import Callable, Mapping, Sequence
from typing import Any, Literal, SupportsFloat, TypeVar

import numpy as np

from . import _native
from ._arrays.tensors import Array, numpy_dtype, to_numpy
from ._callbacks import Callbacks
from ._checks.rank import are_ignored, ignored_samples_error
from ._errors import MismatchError, Refused, UnsupportedType, UsageError, whole_number
from ._native import Handle
from ._process.group import gather
from ._records import Membership, Receipt, receipt_from
from ._sampling.watch import DataWatch

Op = Literal["mean", "sample_mean", "sum", "min", "max"]
T = TypeVar("T")

# Updates leave out the tensors whose names start so. They are those behind `barrier`, `all_gather` and `instep.data`.
_INTERNAL = "instep::"


class Buffer:
    """Shared memory to compute a tensor into, which saves the copy that `Step.submit` makes."""

    __slots__ = ("_index", "_step", "array")

    def __init__(self, step: "Step", index: int, array: Array) -> None:
        self._step = step
        self._index = index
        self.array = array
        """Not zeroed: write every element."""

    def submit(self) -> Handle[Array]:
        """Hands the memory over. Neither `array` nor any view of it may be written afterwards."""
        handle = self._step._job.publish(self._step._ticket, self._index)
        self.array.flags.writeable = False
        return Handle(self._step, handle, None)


class Step(_native.Submitter):
    """What `Job.steps` yields. Any thread may submit to it."""

    __slots__ = (
        "_callbacks",
        "_data",
        "_membership",
        "_records",
        "_refusal",
        "_weight",
        "kept",
        "number",
        "samples",
    )

    def __new__(cls, job: _native.Job, ticket: int, *_: object) -> "Step":
        return super().__new__(cls, job, ticket)

    def __init__(
        self,
        job: _native.Job,
        ticket: int,
        number: int,
        samples: list[int],
        callbacks: Callbacks,
        data: DataWatch,
        records: Sequence[str] = (),
        kept: Sequence[int] = (),
    ) -> None:
        self._data = data
        self._callbacks = callbacks
        self._records = records
        self._membership: Membership | None = None
        self._refusal: Refused | MismatchError | None = None
        self._weight: float = len(samples)
        self.number = number
        self.samples = samples
        """The sample positions that this worker is to compute."""
        self.kept = kept
        """With `additive=True`, the worker's other positions in this step. It has their sum from before a loss."""

    def __repr__(self) -> str:
        return f"<instep.Step {self.number}, {len(self.samples)} samples>"

    @property
    def weight(self) -> float:
        """This worker's weight in `sample_mean`, such as its number of tokens. Unless set, it is its number of samples.

        Set it before the step's first mean. That doesn't tie the step. At zero this worker's tensors are left
        out, even if they hold NaN. If every member's weight is zero, the result is zeros.
        """
        return self._weight

    @weight.setter
    def weight(self, value: SupportsFloat) -> None:
        weight = _real_number("weight", value)
        self._job.set_weight(self._ticket, weight)
        self._weight = int(weight) if weight.is_integer() else weight

    @property
    def _is_padding(self) -> bool:
        """Whether this process only repeats the samples of process 0, so that a sharded model can make its passes."""
        return self._job.is_padding()

    @property
    def _share_weight(self) -> float:
        """What this process adds to its worker's weight."""
        return 0 if self._is_padding else self._weight

    @property
    def membership(self) -> Membership:
        """Reading it ties this worker's step to that epoch: a resize then refuses it."""
        if self._membership is None:
            self._membership = Membership(*self._job.membership(self._ticket))
        return self._membership

    @property
    def refusal(self) -> Refused | MismatchError | None:
        """Why the step was refused, once `wait`, `advance`, `commit` or `abort` has shown it. Otherwise `None`."""
        self._collect_refusal()
        return self._refusal

    def _collect_refusal(self) -> None:
        """The job keeps only the reason for its latest step, and only until this call."""
        reason = self._job.take_refusal(self._ticket)
        if self._refusal is None:
            self._refusal = reason

    def use(self, *data: object) -> None:
        """Says which `instep.data` sets or mixes the job trains on. It holds for the rest of the loop.

        A loop needs it only if its steps read several. Call it before they are read, alike on every worker.

        Args:
            data: The first has the job's positions, and a set with `begins_at` has them from there on. The job compares
                any others too, and the program deals their positions. Data that are left out are not compared.
        """
        self._data.use(self, data)

    def abort(self) -> None:
        """Gives the attempt up, so that the step is offered to every member again. It doesn't wait.

        The step is then refused: `advance` returns `False` and `commit` returns `None`, and neither need be called.
        """
        if self.refusal is None:
            self._job.abort(self._ticket)

    def _check_and_submit(self, name: str, tensor: T, op: Op) -> Handle[T]:
        """What `submit` calls unless it was given a plain NumPy array under a good name."""
        _check_name(name)
        if type(op) is not str or not op.isascii():
            _check_text(op=op)
        return self._submit(name, tensor, op)

    def _submit(self, name: str, tensor: T, op: Op) -> Handle[T]:
        array, convert = to_numpy(tensor, name)
        return Handle(self, self._job.submit(self._ticket, name, array, op, 0), convert)

    def submit_group(self, tensors: Mapping[str, T], op: Op = "mean") -> dict[str, Handle[T]]:
        """Submits several tensors back to back, so that they tend to share a round."""
        if not isinstance(tensors, Mapping):
            raise UnsupportedType(f"submit_group takes a mapping from name to tensor, not a {type(tensors).__name__}")
        return {name: self.submit(name, tensor, op) for name, tensor in tensors.items()}

    def buffer(
        self,
        name: str,
        shape: int | Sequence[int],
        dtype: Any = "float32",
        op: Op = "mean",
        *,
        part: range | None = None,
    ) -> Buffer:
        """Room for a tensor: fill its `array`, then call its `submit`.

        Args:
            part: In a worker of several processes, the elements that this one writes, counted in C order. `array` is
                then flat. The parts must cover the tensor once, and are taken as the whole worker's values.
        """
        _check_name(name)
        _check_text(op=op)
        extents = [whole_number("an extent", extent) for extent in (shape if isinstance(shape, Sequence) else [shape])]
        ends = None if part is None else _ends_of(part)
        return Buffer(self, *self._job.reserve(self._ticket, name, extents, numpy_dtype(dtype), op, ends))

    def broadcast(self, name: str, tensor: T, root: int = 0) -> Handle[T]:
        """The result is the tensor of rank `root`; the others give one of the same shape and type. Ties the step."""
        _check_name(name)
        array, convert = to_numpy(tensor, name)
        root, size = whole_number("root", root), len(self.membership.members)
        if root >= size:
            raise UsageError(f"root is {root}, but epoch {self.membership.epoch} has ranks 0 to {size - 1}")
        return Handle(self, self._job.submit(self._ticket, name, array, "instep::broadcast", root), convert)

    def all_gather(self, name: str, tensor: Any) -> Handle[Any]:
        """The result is all members' tensors, joined in rank order along a first axis whose length may differ.

        It waits until every member has called it, to learn those lengths, so it ties the step and may raise `Refused`.
        """
        _check_name(name)
        array, convert = to_numpy(tensor, name)
        rows, rank = np.atleast_1d(array), self.membership.rank
        rows = rows[:0] if self._is_padding else rows
        process, by_process = _native.place_in_group()[0], gather(f"the lengths of {name}", len(rows))
        lengths = np.zeros(len(self.membership.members), np.int64)
        lengths[rank] = sum(by_process) if process == 0 else 0
        lengths = self._submit(f"{_INTERNAL}lengths of {name}", lengths, "sum").wait()
        start = lengths[:rank].sum() + sum(by_process[:process])
        whole = np.zeros((lengths.sum(), *rows.shape[1:]), rows.dtype)
        whole[start : start + len(rows)] = rows
        index = self._job.submit(self._ticket, name, whole, "instep::gather", 0)
        return Handle(self, index, None if isinstance(tensor, int | float) else convert)

    def barrier(self, name: str = "barrier") -> None:
        """Returns once every member has called it with this name. Ties the step, and may raise `Refused`."""
        _check_text(name=name)
        self._submit(f"{_INTERNAL}barrier {name}", 0, "sum").wait()

    def _submit_records(self) -> None:
        """They are part of the step, so that a replay undoes what the members undid."""
        # After a timeout, `advance` or `commit` may be called again.
        records, self._records = self._records, ()
        for name in records:
            self._submit(f"{_INTERNAL}record {name}", 0, "max")

    def _check_has_read_samples(self) -> None:
        if are_ignored(self.samples) and self.refusal is None:
            raise ignored_samples_error()

    def advance(self) -> bool:
        """Waits until the step is agreed, and calls `apply`. The step is saved while the next one is computed.

        Returns:
            `True` once the step is applied. That is no report that it is saved: its receipt goes to `on_commit`.
            `False` if the step is refused, and `refusal` then says why.
        """
        is_applied = bool(self._end(self._job.advance))
        self._callbacks.report_resizes()
        return is_applied

    def commit(self) -> Receipt | None:
        """Waits until the step is saved, and only then calls `apply`. That makes every member wait for the saving.

        Returns:
            The receipt, which `on_commit` gets too. `None` if the step is refused, and `refusal` then says why.
        """
        fields = self._end(self._job.commit)
        self._callbacks.report_resizes()
        return None if fields is None else receipt_from(fields)

    def _end(self, end: Callable[[int], T]) -> T | None:
        self._check_has_read_samples()
        self._data.end_step(self)
        try:
            if self.refusal is None:
                self._data.submit(self, self._job, self._ticket)
            self._submit_records()
            return end(self._ticket)
        except MismatchError as error:
            if self._data.judge(self._job, error, is_named=True):
                return None
            raise


def checked_records(records: object) -> list[str]:
    """The argument `records=` of `join`."""
    if not isinstance(records, list | tuple | set | frozenset):
        raise UnsupportedType(
            f"records must be a list of names, not a {type(records).__name__}\n"
            'hint: put it in brackets, as in records=["norm"]'
        )
    for name in records:
        if not isinstance(name, str):
            raise UnsupportedType(
                f"records has a {type(name).__name__}, where it takes the names of the state's entries\n"
                'hint: join the keys with slashes, as in records=["history/norms"]'
            )
        _check_text(records=name)
    return sorted(set(records))


def _ends_of(part: object) -> tuple[int, int]:
    if not isinstance(part, range) or part.step != 1:
        raise UnsupportedType(f"part must be a range of elements without a step, not {reprlib.repr(part)}")
    return whole_number("the start of part", part.start), whole_number("the stop of part", part.stop)


def _real_number(name: str, value: Any) -> float:
    """It may come as an array or a tensor with one element."""
    with contextlib.suppress(TypeError, ValueError, RuntimeError, OverflowError):
        number = value.item() if hasattr(value, "item") else value
        if hasattr(number, "__float__"):
            return float(number)
    raise UnsupportedType(f"{name} must be one real number that a float can hold, not {reprlib.repr(value)}")


def _check_name(name: str) -> None:
    if type(name) is not str or not name.isascii():
        _check_text(name=name)
    if name.startswith(_INTERNAL):
        raise UsageError(f'"{name}" can\'t be submitted: names that start with "{_INTERNAL}" are the runtime\'s own')


def _check_text(**arguments: object) -> None:
    for argument, value in arguments.items():
        if not isinstance(value, str) or value.encode(errors="replace").decode() != value:
            raise UnsupportedType(f"{argument} must be a string of valid Unicode, not {value!r}") from None
