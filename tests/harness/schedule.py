"""A pytest plugin that decides in which order, and on which cores, tests run. journal/test-time.md has the figures."""

import fcntl
import itertools
import json
import os
import time
import zlib
from collections import Counter
from pathlib import Path

import pytest

DURATIONS = Path(__file__).resolve().parent.parent / "durations.json"
"""The seconds that the long tests took. It only orders them, so an entry that is stale or missing costs only time."""
LONG_S = 20


def pytest_addoption(parser):
    # Keeps a long test from running on when all others have ended. It is off because a file's tests are easier to
    # follow in their own order. Turn it on for the whole suite, as the Makefile does.
    parser.addoption("--longest-first", action="store_true", help="begin with the long tests, and mix the rest")
    # Keeps tests that count on their cores from starving each other. It is off because few tests can then run at once.
    # Turn it on for the tests marked `own_cores`, as the Makefile does. The gain was not measured. See
    # journal/bugs/drill-misses-its-last-epochs.md.
    parser.addoption("--share-out-cores", action="store_true", help="give each of the -n workers cores of its own")
    # It is off because it changes a tracked file. After adding long tests, run
    # `make test-python PYTEST_ARGS=--record-durations`.
    parser.addoption("--record-durations", action="store_true", help="update tests/durations.json")


def pytest_configure(config):
    worker = getattr(config, "workerinput", None)
    if worker and config.getoption("--share-out-cores"):
        cores, count = sorted(os.sched_getaffinity(0)), worker["workercount"]
        index = int(worker["workerid"].removeprefix("gw")) % count
        os.sched_setaffinity(0, cores[index * len(cores) // count : (index + 1) * len(cores) // count])
    if not worker and config.getoption("--record-durations"):
        config.pluginmanager.register(DurationRecorder())


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    if not config.getoption("--longest-first"):
        return
    recorded = json.loads(DURATIONS.read_text())
    groups, seconds = {}, Counter()
    for item in items:
        if shares_a_fixture(item) and not item.get_closest_marker("xdist_group"):
            item.add_marker(pytest.mark.xdist_group(item.path.stem))
        mark = item.get_closest_marker("xdist_group")
        groups[item] = repr(mark) if mark else item.nodeid
        seconds[groups[item]] += recorded.get(item.nodeid, 0)
    # The tests of one file are alike, so mixing the files evens out the demand for cores and memory.
    items.sort(key=lambda item: (-seconds[groups[item]], zlib.crc32(groups[item].encode())))


def shares_a_fixture(item) -> bool:
    """Such tests go to one worker, since each worker would set the fixture up again."""
    return any(definitions[-1].scope == "module" for definitions in item._fixtureinfo.name2fixturedefs.values())


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_protocol(item):
    """At most one test with PyTorch runs for each core, since each of its workers computes for seconds to start.

    This is the outermost hook, so the wait is not part of the test's timeout.
    """
    if not hasattr(item.config, "workerinput") or "torch" not in item.path.read_text():
        return (yield)
    cores = os.sched_getaffinity(0)
    for core in itertools.cycle(cores):
        with open(Path(item.config.option.basetemp).parent / f"core-{core}.lock", "w") as file:
            try:
                fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                time.sleep(0.05 / len(cores))
            else:
                return (yield)


class DurationRecorder:
    def __init__(self):
        self.seconds = Counter()

    def pytest_runtest_logreport(self, report):
        self.seconds[report.nodeid] += report.duration

    def pytest_sessionfinish(self, session):
        known = json.loads(DURATIONS.read_text()) | dict(self.seconds)
        long = {
            test: round(seconds)
            for test, seconds in known.items()
            if seconds >= LONG_S and (session.config.rootpath / test.partition("::")[0]).exists()
        }
        DURATIONS.write_text(json.dumps(long, indent=0, sort_keys=True) + "\n")
