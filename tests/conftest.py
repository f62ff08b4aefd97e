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


def fail_a_skip_in_ci(report):
    """CI has every tool and privilege, so a skip there is a test that has stopped running."""
    if os.environ.get("CI") and report.skipped and not hasattr(report, "wasxfail"):
        report.outcome, report.longrepr = "failed", f"no test may be skipped in CI: {report.longrepr}"
    return report


@pytest.hookimpl(wrapper=True)
def pytest_make_collect_report():
    return fail_a_skip_in_ci((yield))


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item):
    report = fail_a_skip_in_ci((yield))
    if report.failed and (cluster := getattr(item, "funcargs", {}).get("cluster")):
        report.sections.extend(cluster.logs())
    return report
