"""What the program has said about one of its samplers."""

from collections.abc import Callable
from typing import Literal

from ..._errors import UsageError, whole_number
from .turns import EpochOrder, SamplerArguments, Stated

Beginning = int | Literal["next"] | None

_REMEDY = "To change them on purpose, pass begins_at={position} to the new sampler, in this run and all later ones"


class Claim:
    """The arguments of a data set's sampler depend on the job's state, which a worker has only from its first step."""

    def __init__(
        self, describe: Callable[[], SamplerArguments], begins_at: Beginning, missed: int, remedy: str = _REMEDY
    ) -> None:
        self._describe = describe
        self.has_beginning = begins_at is not None
        self.stated: Stated | None = None
        self.order: EpochOrder | None = None
        self.remedy = remedy
        """The hint if the job has trained with another sampler."""
        if begins_at is not None and begins_at != "next":
            self.stated = Stated(whole_number("begins_at", begins_at), whole_number("missed", missed))
        elif missed:
            raise UsageError("missed= counts positions since begins_at=\nhint: give that position too")

    @property
    def arguments(self) -> SamplerArguments:
        return self._describe()

    def settle(self) -> None:
        """From now on it doesn't keep the data alive."""
        arguments = self.arguments
        self._describe = lambda: arguments
