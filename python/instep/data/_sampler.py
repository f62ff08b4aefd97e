"""Samplers for data that has an order of its own. Each states its data to the job's plan, which keeps its place."""

from collections.abc import Sequence
from typing import TYPE_CHECKING

from .._errors import UsageError
from .._sampling.board import made
from .._sampling.schedules import Schedule, digest_of
from .._state.data_plan import Name, Plan
from ..torch import Job, Sampler, Step
from ..torch._sampling.claims import Beginning, Claim
from ..torch._sampling.turns import OF_INSTEP_DATA

if TYPE_CHECKING:
    from ._mix import Mix
    from ._shards import Shards

_REMEDY = (
    "To change the data on purpose, pass begins_at={position} to the new data set, or to the sampler of a mix, in this "
    "run and all later ones"
)


class _DataSampler(Sampler):
    def __init__(self, job: Job, data: Schedule, sets: Sequence["Shards"], begins_at: Beginning, missed: int) -> None:
        self._schedule, self._sets = data, sets
        self._order: tuple[Plan | None, int] = None, 0
        made().note_sampler(data)
        self._join(job, Claim(OF_INSTEP_DATA, begins_at, missed, _REMEDY, data), lowest_index=data.begins_at or 0)
        self._claim.entries = [each._entry for each in sets]

    def _state_data(self, step: Step | None) -> None:
        self._data.take_turn(self._schedule, self._job._training.sampling.turn_of(self._claim))

    def _label(self, positions: list[int]) -> list[int]:
        """A batch is fetched again if the job has begun its pass with other sizes, or moved a mix's sets."""
        if (plan := self._data.plan) is not self._order[0]:
            shifts = self._schedule.shifts(plan) if self._schedule.is_mix else ()
            self._order = plan, digest_of((shifts, [each._entry.stages() for each in self._sets]), 8)
        return [*super()._label(positions), self._order[1]]

    def _note_asked(self, position: int) -> None:
        """A loop may take its items by `index` alone."""
        if self._data.is_for_another_turn(self._schedule, position):
            self._state_data(None)


class ShardsSampler(_DataSampler):
    def __init__(self, job: Job, data: "Shards", begins_at: Beginning, missed: int) -> None:
        if data.begins_at is not None and begins_at not in (None, data.begins_at):
            raise UsageError(f"the data set has begins_at={data.begins_at}\nhint: give its sampler none")
        super().__init__(job, data._schedule, [data], begins_at if data.begins_at is None else data.begins_at, missed)
        self._size = len(data)

    def index(self, position: int) -> int:
        self._note_asked(position := int(position))
        return self._own_position(position) - self._schedule.row.origin + (self._schedule.begins_at or 0)

    def _own_position(self, position: int) -> int:
        plan, source, (data,) = self._data.plan, self._schedule.row, self._sets
        if (offset := plan.offset_at(source.identity, position)) is not None:
            return position + offset
        sampled = data._describe(data._entry.stages()[0].sizes)
        if (own := self._job._training.sampling.released_position(sampled, position)) is not None:
            return own
        # The position comes before the sampler's first step in this job.
        present = plan.stage and plan.stage.places_at(position).get(Name(source.identity, 0))
        return max(position if present is None else present, source.origin)


class MixSampler(_DataSampler):
    """A mix takes the job's own positions."""

    def __init__(self, job: Job, data: "Mix", begins_at: Beginning) -> None:
        super().__init__(job, data._schedule, data._sets, begins_at, 0)

    def index(self, position: int) -> int:
        self._note_asked(position := int(position))
        return position

    def _own_position(self, position: int) -> int:
        return position
