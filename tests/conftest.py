"""Fixtures for every test, and the logs of a cluster whose test failed."""

import os
import signal

import pytest

from harness.cluster import Cluster

pytest_plugins = ["harness.schedule"]

# As in a cluster's workers. On small tensors, a thread for each core only spins, and starves the other tests.
os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"
# Under `nohup`, hosts would inherit an ignored SIGHUP, and rightly take it for no notice.
signal.signal(signal.SIGHUP, signal.SIG_DFL)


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
