"""This process's place among those of its worker."""

import pickle
from typing import TypeVar

from .. import _native
from .._errors import UsageError

T = TypeVar("T")


def gather(label: str, value: T) -> list[T]:
    """Every process's value, in process order. All of them must call it."""
    group = _native.group()
    return [value] if group is None else [pickle.loads(each) for each in group.exchange(label, pickle.dumps(value))]


def refuse_in_group(what: str) -> None:
    _, processes = _native.place_in_group()
    if processes > 1:
        _native.note_wrong_arguments()
        raise UsageError(
            f"{what} doesn't work in a worker of several processes, and this one has {processes}\n"
            "hint: leave out `--processes`, and start a worker for each device with `--workers`"
        )
