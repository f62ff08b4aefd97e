"""What the job tells a worker about a step."""

from dataclasses import dataclass, field


@dataclass(frozen=True, slots=True)
class Membership:
    """The epoch that a step runs in."""

    epoch: int
    rank: int
    members: list[str]
    """Worker strings in rank order. One list serves the whole epoch, so don't change it."""
    total_samples: int


@dataclass(frozen=True, slots=True)
class Cursor:
    """The committed samples are exactly `range(next)` less `owed` and `skipped`."""

    next: int
    owed: list[range]
    skipped: list[range] = field(default_factory=list)
    """What `instep fork --skip-samples` has left out, whether or not `next` has passed it."""


@dataclass(frozen=True, slots=True)
class Receipt:
    """Proof that a step is committed and saved."""

    step: int
    epoch: int
    rank: int
    members: list[str]
    """Worker strings in rank order. One list serves the whole epoch, so don't change it."""
    samples: list[int]
    """This worker's."""
    cursor: Cursor


ReceiptFields = tuple[int, int, int, list[str], list[int], int, list[tuple[int, int]], list[tuple[int, int]]]


def receipt_from(fields: ReceiptFields) -> Receipt:
    """Builds the receipt that the native module describes."""
    step, epoch, rank, members, samples, fresh, owed, skipped = fields
    cursor = Cursor(fresh, [range(*ends) for ends in owed], [range(*ends) for ends in skipped])
    return Receipt(step, epoch, rank, members, samples, cursor)
