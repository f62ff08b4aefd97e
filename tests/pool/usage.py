"""What each test has used of the machine. A record only schedules it, so one that is stale or missing costs time."""

import json
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

from .task import ROOT, Usage

FILE = ROOT / "tests/usage.json"
NEW_TEST = Usage(seconds=15, cores=1.2, gib=3)
NEW_SCENARIO = Usage(seconds=60, cores=1.2, gib=3)


def in_turn(usages: Iterable[Usage]) -> Usage:
    """What tests use when they run one after another."""
    seconds = processor_seconds = gib = 0.0
    for usage in usages:
        seconds += usage.seconds
        processor_seconds += usage.seconds * usage.cores
        gib = max(gib, usage.gib)
    return Usage(seconds, processor_seconds / seconds if seconds else 0, gib)


class Records:
    """Each is named `GROUP::NAME`, where the group is a file of tests, `scenarios` or `commands`."""

    def __init__(self, file: Path = FILE) -> None:
        self._file = file
        self._groups: dict[str, dict[str, Usage]] = defaultdict(dict)
        for group, records in json.loads(file.read_text()).items():
            self._groups[group] = {name: Usage(*figures) for name, figures in records.items()}

    def get(self, key: str) -> Usage | None:
        group, _, name = key.partition("::")
        return self._groups[group].get(name)

    def of_test(self, key: str) -> Usage:
        """A new test is taken for a heavy one of its file."""
        if recorded := self.get(key):
            return recorded
        if not (others := self._groups[key.partition("::")[0]].values()):
            return NEW_TEST
        total = in_turn(others)
        return Usage(max(5, 2 * total.seconds / len(others)), max(1, 1.25 * total.cores), max(1, total.gib))

    def save(self, measured: dict[str, Usage], existing: set[str]) -> None:
        """In each group that has run, it forgets the tests that no longer exist."""
        for group in {key.partition("::")[0] for key in measured}:
            records = self._groups[group].items()
            self._groups[group] = {name: usage for name, usage in records if f"{group}::{name}" in existing}
        for key, usage in measured.items():
            group, _, name = key.partition("::")
            self._groups[group][name] = Usage(*(max(0.1, round(figure, 1)) for figure in usage))
        parts = []
        for group, usages in sorted(self._groups.items()):
            lines = [f"{json.dumps(name)}: {json.dumps(usage)}" for name, usage in sorted(usages.items())]
            if lines:
                parts.append(f"{json.dumps(group)}: {{\n" + ",\n".join(lines) + "\n}")
        self._file.write_text("{\n" + ",\n".join(parts) + "\n}\n")
