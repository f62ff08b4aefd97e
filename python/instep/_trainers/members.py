"""Decisions that the members take together between two steps. Each is one `job.evaluate`, so it outlives any loss."""

import base64
import contextlib
import itertools
import json
import sys
import traceback
import zlib
from collections.abc import Callable, Iterator
from typing import Any

from .._evaluation import Evaluator, Sums
from ..torch import Job
from . import pickles
from .notes import to_json

_ONE_SHARE_EACH = 1 << 30
"""More items than any job has members."""


def call_site() -> str:
    """Names a call by the functions that led to it, so that a call on one worker alone shifts no other's count."""
    names = (frame.f_code.co_name for frame, _ in traceback.walk_stack(sys._getframe(1)))
    return " ".join(itertools.takewhile("_between_steps".__ne__, names))


class Members:
    def __init__(self, job: Job) -> None:
        self._job = job
        self.job_id: int | None = None
        """Known once the leader has answered. A fork has another."""
        self.forked_at: int | None = None
        """The step that the job has taken over from another, if it is a fork. It is known once `job_id` is."""
        self.is_working_alone = False
        """Whether this worker is computing a share, in which it can't begin another evaluation."""
        self._agreed: int | None = None
        self.gatherings = 0
        """How often `gather` has been called."""
        self._is_accompanied = False

    def share(self, name: str, fn: Evaluator, items: int) -> Sums:
        if self.is_working_alone:
            return dict(fn(range(items)))
        self.is_working_alone = True
        try:
            sums = self._job.evaluate(fn, items, name=name)
        finally:
            self.is_working_alone = False
        native = self._job._job._native
        self.job_id, self._agreed = native.position_at_evaluation() or (self.job_id, None)
        if self._agreed is not None:
            self.forked_at = native.forked_at()
        return sums

    def ask_position(self) -> None:
        self.share("position", lambda _: {}, 0)

    def has_newest_state(self) -> bool:
        """Whether this worker's state is committed, and the job has not gone past it."""
        # The first flush also reports steps that were given up long ago.
        if not (self._job.flush() or self._job.flush()):
            return False
        self.ask_position()
        return not self.is_behind()

    def is_behind(self) -> bool:
        """As of the leader's last answer."""
        return self._agreed is None or self._agreed > self._job.applied

    def is_overtaken(self) -> bool:
        """Whether the leader has said that the job has gone on without this worker."""
        return self._agreed is not None and self.is_behind()

    def gather(self, name: str, own: object) -> list[Any]:
        """The values of all members that call this, as JSON. The shares of the others are dealt to those."""
        self.gatherings += 1
        if self._is_accompanied:
            return [value for called, value in self._next_calls([name, own]) if called == name] or [_as_json(own)]
        return [json.loads(text)[1] for text in sorted(self._exchange(name, own))]

    def _exchange(self, name: str, own: object) -> Sums:
        """Each caller's id and value as JSON, with the number of shares that it was dealt."""
        return self.share(name, lambda _: {to_json([self._job.worker, own]): 1}, _ONE_SHARE_EACH)

    @contextlib.contextmanager
    def accompanied(self) -> Iterator[None]:
        """For code that only some members run. All enter this, and attend each `gather` there until all are through.

        One that went on would wait in another exchange, and the leader would leave each side out of the other's.
        """
        self._is_accompanied = True
        try:
            yield
        finally:
            self._is_accompanied = False
        while self._next_calls(None):
            pass

    def _next_calls(self, own: object) -> list[Any]:
        """A member that is left out may have been waiting for another's save, so it is asked for once more."""
        before: dict[str, Any] = {}
        while True:
            shares = self._exchange("next call", own)
            calls = dict(map(json.loads, sorted(shares)))
            if max(shares.values()) == 1 or calls.keys() == before.keys():
                return [call for call in calls.values() if call]
            before = calls

    def once(self, name: str, work: Callable[[], object]) -> Any:
        """Has the member of rank 0 do the work, and another if that is lost. All get its result as JSON."""
        (text,) = self.share(name, lambda _: {to_json(work()): 1}, 1)
        return json.loads(text)

    def broadcast(self, name: str, work: Callable[[], object]) -> Any:
        """Like `once`, for a result with tensors and other objects."""
        return _unpack(self.once(name, lambda: _pack(work())))

    def broadcast_from(self, name: str, rank: int, source: int, work: Callable[[], object]) -> tuple[int, Any]:
        """The `rank` and the result of a member whose rank is `source`, or else of the one with the lowest."""
        offers = self.gather(name, [rank, _pack(work())])
        found, text = min(offers, key=lambda it: (it[0] != source, it[0]))
        return found, _unpack(text)


def _as_json(value: object) -> Any:
    return json.loads(to_json(value))


def _pack(value: object) -> str:
    return base64.b64encode(zlib.compress(pickles.dump(value), 1)).decode()


def _unpack(text: str) -> Any:
    return pickles.load(zlib.decompress(base64.b64decode(text)))
