"""The comparison with peers must score as the drill does, and notice a wrong result. No peer is installed for this."""

import subprocess
import sys
from pathlib import Path

import pytest

pytest.importorskip("tomllib", reason="the benchmark needs Python 3.11")

from peers import history, table, workload
from peers.history import Receipt
from peers.workers.work import Work

PEERS = Path(workload.__file__).parent
KILLS = workload.load(PEERS / "workloads" / "kills.toml")


def step(number, at, members=2, digest=0):
    return [Receipt(number, at, members, 0.5, 0.5, digest, 0) for _ in range(members)]


def violations(receipts, faultless=True):
    return history.violations(history.commits(receipts), faultless)


def test_every_shipped_workload_can_be_followed():
    for path in (PEERS / "workloads").glob("*.toml"):
        offsets = workload.load(path).offsets()
        assert len(set(offsets)) == 401
        assert offsets[-1] * 4 == 4 << 20


@pytest.mark.parametrize(
    ("old", "new", "named"),
    [("at_s = 5", "every_s = [5, 9]", "every_s"), ('"backward"', '"nearby"', "order"), ('"kill"', '"cut"', "cut")],
)
def test_what_the_peers_cannot_follow_is_refused_by_name(old, new, named):
    with pytest.raises(ValueError, match=named):
        workload.parse(KILLS.text.replace(old, new))


def test_time_able_to_work_stops_at_the_end_of_the_run():
    assert KILLS.able_seconds() == 32 * 55 - 4 * (20 + 20 + 20 + 12.5)


def test_a_step_done_again_earns_goodput_once():
    receipts = step(1, 0.3, 32) + step(2, 0.6, 32) + step(2, 5.9, 28, digest=1)
    figures = history.score(receipts, KILLS, start=0)
    assert figures["goodput"] == pytest.approx((32 + 28) * 0.3 / KILLS.able_seconds())
    assert (figures["steps_redone"], figures["violations"]) == (1, [])


def test_a_stall_that_runs_to_the_end_counts():
    receipts = [receipt for n in range(1, 6) for receipt in step(n, n)]
    assert history.score(receipts, KILLS, start=0)["stalls_ms"][0] == pytest.approx(49_000)


def test_a_missing_contribution_an_extra_one_and_a_drifted_state_are_violations():
    first, second = step(1, 1)
    assert not violations([first, second])
    assert violations([first, second._replace(salt=0.25)])
    assert violations([first, second, second])
    assert violations([first, second._replace(digest=1)])
    assert violations([first, second._replace(wrong_elements=1)], faultless=False)


def test_one_wrong_element_of_a_sum_is_found(tmp_path, monkeypatch):
    subprocess.run(["cc", "-O1", "-shared", "-fPIC", "-o", tmp_path / "work.so", PEERS / "workers/work.c"], check=True)
    (tmp_path / "workload.toml").write_text(KILLS.with_keys(compute_ms=30).text)
    for name, value in {"RUN": tmp_path, "TUNING": "{}", "KERNEL": tmp_path / "work.so"}.items():
        monkeypatch.setenv(f"PEERS_{name}", str(value))
    work = Work()
    for error in (0, 0, 0.001):
        list(work.backward(work.groups()))
        work.gradient[-1] += error
        work.apply(1, 1)
    (record,) = tmp_path.glob("*.steps")
    assert violations(history.read(record)) == ["step 3: elements of the result are not the mean"]


def test_a_wrong_run_shows_no_figure():
    runs = [{"steps_per_s": rate, "violations": []} for rate in (3.0, 1.0, 2.0)]
    assert table.cell(runs, table.rate) == "2 (1)"
    assert table.cell([*runs, {"steps_per_s": 9, "violations": ["x"]}], table.rate) == "**wrong** in 1 of 4"


def test_a_stopped_orphan_in_a_session_of_its_own_is_ended():
    script = """
import os, signal, subprocess
from peers import processes
processes.adopt_orphans()
pid = subprocess.check_output("setsid sleep 60 >/dev/null & echo $!", shell=True)
os.kill(int(pid), signal.SIGSTOP)
assert os.path.exists(f"/proc/{int(pid)}")
processes.end_all()
assert not os.path.exists(f"/proc/{int(pid)}")
"""
    subprocess.run([sys.executable, "-c", script], cwd=PEERS.parent, check=True, timeout=30)
