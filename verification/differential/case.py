"""One drawn program with its event, and the sizes that all programs share."""

import random
from dataclasses import dataclass

STEPS = 16
"""Of the job, so under DiLoCo the loop takes `LOCAL_STEPS` times as many."""
STEPS_IN_EPOCH = 4
LOCAL_STEPS = 3
NEW_RATE = 0.25
"""The event `settings` multiplies the learning rate by this."""


@dataclass(frozen=True)
class Case:
    front: str
    seed: int
    choices: dict[str, str]

    def __getitem__(self, factor: str) -> str:
        """The choice, or "no" if this front lacks the factor."""
        return self.choices.get(factor, "no")

    def has(self, factor: str) -> bool:
        return self[factor] != "no"

    @property
    def start_step(self) -> int:
        return 8 if self.has("start") else 0

    @property
    def local_steps(self) -> int:
        return LOCAL_STEPS if self.front == "diloco" else 1

    @property
    def event_step(self) -> int:
        """The job's step in or after which the event comes."""
        draw = random.Random(self.seed)
        place = {"first_step": 1, "middle": draw.choice([2, 3]), "epoch_end": STEPS_IN_EPOCH}[self["moment"]]
        return self.start_step + draw.choice([1, 2]) * STEPS_IN_EPOCH + place
