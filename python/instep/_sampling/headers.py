"""The tensors in which the members compare their changes of the plan, and what each does when those differ."""

import enum
import re
from typing import NamedTuple

from .._errors import MismatchError
from .schedules import digest_of

HEADER = "instep::data plan"
"""It is empty, and its shape is a `Header`. So members that differ get a mismatch, which shows each group's."""
CHANGE = f"{HEADER}, change"
REACH = f"{HEADER}, reach"
"""The position after the step's last, and whether any member reads by hand, has stated data, and has a sampler."""
_ON_TRIAL = " (on trial)"
"""It ends the label of a group in which nobody has a vote."""


class Kind(enum.IntEnum):
    NO_CHANGE = 1
    BATCH_SIZES = 2
    OTHER_DATA = 3
    NAMED_POSITION = 4
    """A stage begins where the program has said that it does."""


class Header(NamedTuple):
    kind: int = Kind.NO_CHANGE
    digest: int = 0
    length: int = 0
    """Of the change, in words of four bytes."""

    @staticmethod
    def of(kind: Kind, change: bytes) -> "Header":
        return Header(kind, digest_of(change, 4), len(change) // 4) if change else Header()

    @property
    def shape(self) -> tuple[int, ...]:
        return 0, *self


class Dispute:
    """A mismatch of headers, as every member sees it."""

    def __init__(self, error: MismatchError) -> None:
        self._headers = list(map(_header_in, error.groups))
        self._voting = [_header_in(label) for label in error.groups if not label.endswith(_ON_TRIAL)]
        self._is_tie = len(error.ranks) == sum(map(len, error.groups.values()))

    @property
    def leading(self) -> Header:
        """What a member follows that reads nothing: the weightiest group with a change."""
        return max(self._voting, key=lambda it: (it.kind == Kind.NAMED_POSITION, bool(it.length)), default=Header())

    def is_stale(self, own: Header) -> bool:
        """Even a majority is, if it lacks a stage that another member's program has at a position of this step."""
        return self.leading.kind == Kind.NAMED_POSITION and own.kind != Kind.NAMED_POSITION

    def may_stay(self, own: Header, *, has_retried: bool) -> bool:
        """For a member that the mismatch names."""
        if own.kind == Kind.NO_CHANGE:
            return self._is_tie
        if [each for each in self._voting if each.kind == Kind.NAMED_POSITION] == [own]:
            return True
        # The others may have read nothing, and then follow this one.
        return own.kind > Kind.BATCH_SIZES and not has_retried and set(self._headers) <= {own, Header()}

    @property
    def is_about_sizes(self) -> bool:
        return all(each.kind <= Kind.BATCH_SIZES for each in self._headers)


def _header_in(label: str) -> Header:
    """A group's label has its shape. Members that have never had data submit none."""
    shape = re.search(r"\[0, (\d+), (\d+), (\d+)\]", label)
    return Header(*map(int, shape.groups())) if shape else Header()
