"""What the program has said about one of its samplers."""

from typing import Literal

from ..._errors import UsageError, whole_number
from ..._sampling.board import Entry
from ..._sampling.schedules import Schedule
from .turns import EpochOrder, SamplerArguments, Stated

Beginning = int | Literal["next"] | None

_REMEDY = "To change them on purpose, pass begins_at={position} to the new sampler, in this run and all later ones"


class Claim:
    """A sampler of `instep.data` has `data`. The job's plan keeps its place, so all of those have equal arguments."""

    def __init__(
        self,
        arguments: SamplerArguments,
        begins_at: Beginning,
        missed: int,
        remedy: str = _REMEDY,
        data: Schedule | None = None,
    ) -> None:
        self.arguments = arguments
        self.data = data
        self.entries: list[Entry] = []
        """Those of its sets, which a program may drop before they are compared with the job's samplers."""
        self.has_beginning = begins_at is not None
        self.stated: Stated | None = None
        self.order: EpochOrder | None = None
        self.remedy = remedy
        """The hint if the job has trained with another sampler."""
        if begins_at is not None and begins_at != "next":
            self.stated = Stated(whole_number("begins_at", begins_at), whole_number("missed", missed))
        elif missed:
            raise UsageError("missed= counts positions since begins_at=\nhint: give that position too")
