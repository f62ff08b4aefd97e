"""The pool that runs the tests. It must lose no test and no failure."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from pool.admission import Admission
from pool.batches import Selection
from pool.meter import Meter
from pool.runner import Runner
from pool.task import Place, Task, Usage
from pool.usage import NEW_TEST, Records

SAMPLE = """
import os, pytest

def test_passes(): pass
def test_fails(): assert False
def test_ends_the_process(): os._exit(0)
def test_never_begins(): pass
@pytest.mark.alone
def test_alone(): pass
"""
BURNER = """
import os, sys, time
if not os.fork():
    if os.fork():
        os.wait()
    else:
        while time.process_time() < 1: pass
        input("burnt\\n")
    os._exit(0)
os.wait()
input("reaped\\n")
"""


def task(place, seconds=10, cores=1, gib=1):
    return Task(place.name, [], place, Usage(seconds, cores, gib))


def admit_all(admission, waiting, running=None, is_crowded=False):
    running = dict(running or {})
    while admitted := admission.next([each for each in waiting if each not in running], running, is_crowded):
        running[admitted[0]] = admitted[1]
    return running


@pytest.fixture
def records(tmp_path):
    (tmp_path / "usage.json").write_text(json.dumps({"a.py": {"old": [10, 2, 4], "gone": [2, 2, 1]}}))
    return Records(tmp_path / "usage.json")


def test_every_failure_is_reported_with_its_log_and_so_is_a_test_without_a_result(tmp_path, records, monkeypatch):
    # This process is no pool, and its checkout's core dumps belong to the real one.
    monkeypatch.setattr("pool.runner.allow_core_dumps", lambda: None)
    monkeypatch.setattr("pool.runner.ROOT", tmp_path)
    (tmp_path / "pytest.ini").write_text(f"[pytest]\nmarkers = alone\npythonpath = {Path(__file__).parent}")
    (tmp_path / "test_sample.py").write_text(SAMPLE)
    (tmp_path / "test_broken.py").write_text("import nothing_of_this_name")
    (folder := tmp_path / "run").mkdir()
    runner = Runner(Admission(sorted(os.sched_getaffinity(0)), 100), folder)
    build = Task("build", [sys.executable, "-c", "raise SystemExit('it broke')"])
    runner.run([build, Selection(["."]).listing(records)])

    failures = dict(failure.removesuffix(")").split(" (see ") for failure in runner.failures)
    assert set(failures) == {
        "build exited with 1",
        "list the tests of . exited with 1",
        "test_sample.py::test_fails",
        "test_sample.py::test_ends_the_process has no result",
        "test_sample.py::test_never_begins has no result",
    }
    assert set(runner.measured) == {"test_sample.py::test_passes", "test_sample.py::test_alone"}
    assert Path(failures["build exited with 1"], "log").read_text() == "it broke\n"
    assert set(map(str, folder.iterdir())) == set(failures.values())


@pytest.mark.parametrize(("gib", "is_crowded", "count"), [(1, False, 24), (1, True, 12), (10, False, 7)])
def test_the_longest_tests_start_as_far_as_cores_and_memory_allow(gib, is_crowded, count):
    waiting = [task(Place.SHARED, seconds, gib=gib) for seconds in range(50)]
    running = admit_all(Admission(list(range(32)), 101), waiting, is_crowded=is_crowded)
    assert list(running) == waiting[::-1][:count]


@pytest.mark.parametrize("cores", [1, 2, 8, 32])
def test_every_task_runs_and_none_shares_what_it_must_have_to_itself(cores):
    admission = Admission(list(range(cores)), 24)
    sizes = [(seconds, busy, gib) for seconds in (1, 9) for busy in (0.1, 1, 40) for gib in (0.1, 3, 50)]
    waiting, running = [task(place, *size) for place in Place for size in sizes], {}
    while waiting:
        running = admit_all(admission, waiting, running)
        waiting = [each for each in waiting if each not in running]
        for one, its_cores in running.items():
            others = {other: theirs for other, theirs in running.items() if other is not one}
            assert its_cores
            if one.place is Place.BUILD:
                assert all(other.place is Place.BUILD for other in others)
            elif one.place is not Place.SHARED:
                assert not any(set(its_cores) & set(theirs) for theirs in others.values())
        del running[next(iter(running))]


def test_a_new_test_is_taken_for_a_heavy_one_of_its_file_until_it_is_recorded(tmp_path, records):
    assert [records.of_test(test) for test in ("a.py::new", "b.py::new")] == [(12, 2.5, 4), NEW_TEST]
    records.save({"a.py::new": Usage(1.04, 0, 1)}, existing={"a.py::old", "a.py::new"})
    saved = json.loads((tmp_path / "usage.json").read_text())
    assert saved == {"a.py": {"new": [1, 0.1, 1], "old": [10, 2, 4]}}


def test_a_grandchilds_processor_time_counts_once():
    meter, pipes = Meter(), {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-S", "-c", BURNER], bufsize=0, **pipes) as process:
        account = meter.follow(process.pid)
        for line in b"burnt\n", b"reaped\n":
            assert process.stdout.readline() == line
            # A child whose id is lower than its parent's is found by the next sample.
            for _ in range(3):
                meter.sample([account])
            assert 0.9 < account.samples[-1].processor_s < 1.8
            process.stdin.write(b"\n")
