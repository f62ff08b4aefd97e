"""The tensors in which the members compare their changes of the plan, and what each does when those differ."""

import enum
import json
from typing import NamedTuple

from .._errors import MismatchError
from .schedules import digest_of

HEADER = "instep::data plan"
"""It is empty, and its shape is a `Header`. So members that differ get a mismatch, which shows each group's."""
CHANGE = f"{HEADER}, change"
REACH = f"{HEADER}, reach"
"""The position after the step's last, and whether any member reads at positions of its own."""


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


def headers_in(error: MismatchError) -> list[Header]:
    """Each group's, with the leading one first. Members that have never had data submit none."""
    return [Header(*json.loads(label[label.index("[") :])[1:]) if "[" in label else Header() for label in error.groups]


def is_tie(error: MismatchError) -> bool:
    return len(error.ranks) == sum(map(len, error.groups.values()))
