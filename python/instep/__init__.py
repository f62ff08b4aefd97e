"""Elastic data-parallel training in which every committed step is saved. See docs/api.md."""

from ._errors import (
    DataLost,
    Error,
    HostError,
    MismatchError,
    Refused,
    StateMismatch,
    Unreachable,
    UnsupportedType,
    UsageError,
)
from ._job import Job, Outcome, join
from ._native import Handle, __version__
from ._process import (
    children,  # noqa: F401
    late_threads,  # noqa: F401
)
from ._records import Cursor, Membership, Receipt
from ._replica import Stateful, Update
from ._step import Buffer, Op, Step

__all__ = [
    "Buffer",
    "Cursor",
    "DataLost",
    "Error",
    "Handle",
    "HostError",
    "Job",
    "Membership",
    "MismatchError",
    "Op",
    "Outcome",
    "Receipt",
    "Refused",
    "StateMismatch",
    "Stateful",
    "Step",
    "Unreachable",
    "UnsupportedType",
    "Update",
    "UsageError",
    "__version__",
    "join",
]
