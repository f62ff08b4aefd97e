"""The pool's part in pytest. It lists the tests, or runs only those of a batch and reports on each.

Both go through files in the task's folder.
"""

import json
import os
import time
from pathlib import Path

import pytest

from .task import Place

FOLDER = Path(os.environ["TASK_DIR"])


def place_of(item: pytest.Item) -> Place:
    if item.get_closest_marker("alone"):
        return Place.ALONE
    return Place.OWN_CORES if item.get_closest_marker("own_cores") else Place.SHARED


def shares_a_fixture(item: pytest.Item) -> bool:
    fixtures = item._fixtureinfo.name2fixturedefs.values() if isinstance(item, pytest.Function) else ()
    return any(definitions[-1].scope == "module" for definitions in fixtures)


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    if config.getoption("--collect-only"):
        listed = [(item.nodeid, place_of(item), shares_a_fixture(item)) for item in items]
        (FOLDER / "listed.json").write_text(json.dumps(listed))
    else:
        batch = set(json.loads((FOLDER / "batch.json").read_text()))
        items[:] = [item for item in items if item.nodeid in batch]


def pytest_runtest_logreport(report: pytest.TestReport) -> None:
    result = {"test": report.nodeid, "phase": report.when, "failed": report.failed, "seconds": report.duration}
    with open(FOLDER / "results.jsonl", "a") as results:
        print(json.dumps(result | {"at": time.monotonic()}), file=results)
