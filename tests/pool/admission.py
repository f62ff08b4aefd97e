"""Which task may start now, and on which cores. It reads no clock and starts nothing."""

import math
from dataclasses import dataclass

from .task import Place, Task

DENSITY = 0.75
"""The part of the shared cores that the tests may keep busy on average. The rest is for their bursts."""
LEAST_WEIGHT = 0.4
"""In cores. A test that mostly waits still needs the disk, and a core at once when it wakes."""
MEMORY_SHARE = 0.7
RESERVED_SHARE = 3 / 8
"""Of the cores, for the tests marked `own_cores` while any is waiting."""
MOST_OWN_CORES = 8


def weight(task: Task) -> float:
    return max(LEAST_WEIGHT, task.usage.cores)


def own_cores_for(task: Task) -> int:
    return min(MOST_OWN_CORES, max(3, math.ceil(2 * task.usage.cores)))


@dataclass
class Admission:
    cores: list[int]
    gib: float
    density: float = DENSITY

    @property
    def reserved(self) -> list[int]:
        """A small machine has none to spare, so there the tests marked `own_cores` run alone."""
        count = int(len(self.cores) * RESERVED_SHARE)
        return self.cores[:count] if count >= MOST_OWN_CORES else []

    def place_of(self, task: Task) -> Place:
        return Place.ALONE if task.place is Place.OWN_CORES and not self.reserved else task.place

    def next(
        self, waiting: list[Task], running: dict[Task, list[int]], is_crowded: bool = False
    ) -> tuple[Task, list[int]] | None:
        """`is_crowded`: the machine is busier than the records say, so fewer tests share it."""
        queues: dict[Place, list[Task]] = {place: [] for place in Place}
        for task in sorted(waiting, key=lambda task: -task.usage.seconds):
            queues[self.place_of(task)].append(task)
        if builds := queues[Place.BUILD]:
            return builds[0], self.cores
        if any(self.place_of(task) in (Place.BUILD, Place.ALONE) for task in running):
            return None
        own, shared = queues[Place.OWN_CORES], queues[Place.SHARED]
        if not own and not shared:
            return (queues[Place.ALONE][0], self.cores) if waiting and not running else None

        gib = self.gib * MEMORY_SHARE - sum(task.usage.gib for task in running)
        held = {core for task, cores in running.items() if task.place is Place.OWN_CORES for core in cores}
        if own and (own[0].usage.gib <= gib or not running):
            # Once the shared tests have all begun, each core that they no longer use is free too.
            taken = {core for cores in running.values() for core in cores}
            free = [core for core in (self.reserved if shared else self.cores) if core not in taken]
            if len(free) >= (count := own_cores_for(own[0])):
                return own[0], free[:count]
        if not shared:
            return None
        cores = [core for core in self.cores if core not in held and not (own and core in self.reserved)]
        # Half a core is left over on average, since the next test doesn't fit. That matters on two cores.
        allowed = (len(cores) * self.density + 0.5) * (0.5 if is_crowded else 1)
        used = sum(weight(task) for task in running if task.place is Place.SHARED)
        # No shorter task may pass the first, which could then wait until the end.
        fits = used + min(weight(shared[0]), allowed) <= allowed and shared[0].usage.gib <= gib
        return (shared[0], cores) if fits or not running else None
