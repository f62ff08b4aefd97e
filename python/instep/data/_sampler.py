"""Samplers for data that has an order of its own."""

from typing import TYPE_CHECKING

from .._errors import UsageError
from ..torch import Job, Sampler
from ..torch._sampling.claims import Beginning, Claim
from ..torch._sampling.turns import SamplerArguments

if TYPE_CHECKING:
    from ._shards import Shards

_REMEDY = (
    "To change the data on purpose, pass begins_at={position} to the new data set, in this run and all later ones. If "
    "only the batch sizes have changed, take one step with the old ones first"
)
_SEED_OF_MIXES = int.from_bytes(b"mix", "little")


class ShardsSampler(Sampler):
    """The job compares samplers by their sizes and seeds, so a fingerprint of the order stands in for the seed."""

    def __init__(self, job: Job, data: "Shards", begins_at: Beginning, missed: int) -> None:
        self._has_own_beginning = data.begins_at is not None
        if self._has_own_beginning and begins_at not in (None, data.begins_at):
            raise UsageError(f"the data set has begins_at={data.begins_at}\nhint: give its sampler none")

        def describe() -> SamplerArguments:
            return SamplerArguments(len(data), data.fingerprint, True, data.content)

        claim = Claim(describe, data.begins_at if self._has_own_beginning else begins_at, missed, _REMEDY)
        self._join(job, claim, lowest_index=data.begins_at or 0)

    def index(self, position: int) -> int:
        if self._has_own_beginning:
            return int(position) - self._place(position).missed
        return self._own_position(position)


class MixSampler(Sampler):
    """A mix takes the job's own positions, and its stages are compared when it is read. So all have equal arguments."""

    def __init__(self, job: Job, begins_at: Beginning) -> None:
        self._join(job, Claim(lambda: SamplerArguments(1, _SEED_OF_MIXES, True), begins_at, 0))

    def index(self, position: int) -> int:
        return int(position)
