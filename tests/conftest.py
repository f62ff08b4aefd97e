"""Fixtures for every test, and the logs of a cluster whose test failed."""

import os

import pytest

from harness.cluster import Cluster


def pytest_addoption(parser):
    # Keeps tests that count on their cores from starving each other. It is off because few tests can then run at once.
    # Turn it on for the tests marked `own_cores`, as the Makefile does. The gain was not measured. See
    # journal/bugs/drill-misses-its-last-epochs.md.
    parser.addoption("--share-out-cores", action="store_true", help="give each of the -n workers cores of its own")


def pytest_configure(config):
    worker = getattr(config, "workerinput", None)
    if worker and config.getoption("--share-out-cores"):
        cores, count = sorted(os.sched_getaffinity(0)), worker["workercount"]
        index = int(worker["workerid"].removeprefix("gw")) % count
        os.sched_setaffinity(0, cores[index * len(cores) // count : (index + 1) * len(cores) // count])


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path) as started:
        yield started


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item):
    report = yield
    if report.failed and (cluster := getattr(item, "funcargs", {}).get("cluster")):
        report.sections.extend(cluster.logs())
    return report
