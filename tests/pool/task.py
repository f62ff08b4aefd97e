"""One command of the pool."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from enum import IntEnum
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parents[2]


class Place(IntEnum):
    BUILD = 0
    """It reads no clock, and takes every core that it can get. Tests begin when all of these have ended."""
    SHARED = 1
    OWN_CORES = 2
    ALONE = 3


class Usage(NamedTuple):
    seconds: float
    cores: float
    """The mean number that it keeps busy."""
    gib: float


@dataclass(eq=False)
class Task:
    name: str
    command: list[str]
    place: Place = Place.BUILD
    usage: Usage = Usage(0, 0, 0)  # noqa: RUF009
    environment: dict[str, str] = field(default_factory=dict)
    tests: list[str] = field(default_factory=list)
    """For a batch of pytest's tests, their ids. Each must report a result."""
    label: str = ""
    """It precedes their ids in the records, if they also run in another environment."""
    then: Callable[[Path], Iterable["Task"]] = lambda folder: ()
    """Makes further tasks from its folder, once it has ended."""
