"""Pytest's tests as tasks. A batch runs some tests of one file, so its process imports only what they need."""

import json
import sys
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path

from .task import Place, Task, Usage
from .usage import Records, in_turn

LONGEST_S = 75
"""Shorter batches spend more on their imports, and longer ones leave cores idle at the end."""
START = Usage(seconds=3, cores=1, gib=0.3)
PYTEST = [sys.executable, "-m", "pytest", "-p", "pool.plugin", "-p", "no:cacheprovider", "--quiet"]


@dataclass
class Selection:
    """What one call of pytest would run."""

    paths: list[str]
    label: str = ""
    options: list[str] = field(default_factory=list)
    environment: dict[str, str] = field(default_factory=dict)
    wants: Callable[[str, Place], bool] = lambda test, place: True

    def listing(self, records: Records) -> Task:
        """The task that lists the tests, and is followed by their batches."""
        command = [*PYTEST, *self.options, "--collect-only", "--quiet", "--continue-on-collection-errors", *self.paths]
        return Task(
            f"{self.label}list the tests of {self.paths[0]}",
            command,
            environment=self.environment,
            then=lambda folder: self.batches(folder / "listed.json", records),
        )

    def batches(self, listed: Path, records: Records) -> Iterator[Task]:
        groups = defaultdict(list)
        for test, place, shares_a_fixture in json.loads(listed.read_text()) if listed.exists() else ():
            if self.wants(test, Place(place)):
                groups[test.partition("::")[0], Place(place), shares_a_fixture].append(test)
        for (file, place, shares_a_fixture), tests in groups.items():
            usages = {test: records.of_test(self.label + test) for test in tests}
            # Each batch would set a module's fixture up again.
            for batch in [tests] if shares_a_fixture or place is Place.ALONE else split(usages):
                name = batch[0] + (f" and {len(batch) - 1} more" if batch[1:] else "")
                usage = in_turn([START, *map(usages.__getitem__, batch)])
                if place is Place.OWN_CORES:
                    usage = usage._replace(cores=max(usages[test].cores for test in batch))
                command = [*PYTEST, *self.options, file]
                yield Task(self.label + name, command, place, usage, self.environment, batch, self.label)


def split(usages: dict[str, Usage]) -> Iterator[list[str]]:
    batch: list[str] = []
    seconds = 0.0
    for test, usage in usages.items():
        if batch and seconds + usage.seconds > LONGEST_S:
            yield batch
            batch, seconds = [], 0
        batch.append(test)
        seconds += usage.seconds
    yield batch
