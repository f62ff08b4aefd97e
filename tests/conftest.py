"""Fixtures for every test, and the logs of a cluster whose test failed."""

import contextlib
import inspect
import os
import re
import signal

import pytest

import warm
from harness.cluster import Cluster

# As in a cluster's workers. On small tensors, a thread for each core only spins, and starves the other tests.
os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"
# Under `nohup`, hosts would inherit an ignored SIGHUP, and rightly take it for no notice.
signal.signal(signal.SIGHUP, signal.SIG_DFL)
# The tests of launching, signals, exits, joining and the examples start their workers as users do.
COLD_FILES = re.compile(r"launcher|signals|notice|_exit|joiner|example|readme|manual|first_try")


def pytest_addoption(parser):
    # Shows whether a failure comes from the fork servers. It is off because PyTorch's tests then take longer. See
    # journal/test-time.md.
    parser.addoption("--cold", action="store_true", help="start every worker as a new interpreter")


def pytest_configure(config):
    stack = contextlib.ExitStack()
    stack.enter_context(warm.servers(config.getoption("--cold")))
    config.add_cleanup(stack.close)


def starts_cold(test) -> bool:
    is_chosen = test.get_closest_marker("cold") or COLD_FILES.search(test.path.stem)
    return bool(is_chosen) or warm.is_about_signals(inspect.getsource(test.function))


@pytest.fixture
def cluster(tmp_path, request):
    with Cluster(tmp_path, starts_cold(request.node)) as started:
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
