"""Short drills that apply every kind of fault to a real cluster, and what the drill itself promises."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from harness import CORES, INSTEP
from harness.process import wait_until
from one_core import one_core

HOSTS = 4 if CORES < 16 else 6
WORKERS_PER_HOST = 2 if CORES < 16 else 3
TOKEN = "9f3b07c1d85e2a64c0b7"
WAYS = ["shape", "reshape", "dtype", "name", "missing", "extra", "twice", "wait_order"]

ROOT = os.geteuid() == 0
needs_volumes = pytest.mark.skipif(not (ROOT and Path("/dev/loop-control").exists()), reason="needs loop devices")
needs_firewall = pytest.mark.skipif(
    not (ROOT and "cgroup2" in Path("/proc/self/mounts").read_text()), reason="needs root and cgroup v2"
)
finishing_both_ways = pytest.mark.parametrize("finish", ["advance", "commit"])


def fault(do, target, at_s, back_after_s=None, **more):
    keys = {"do": do, "target": target, "at_s": at_s, "back_after_s": back_after_s, **more}
    return {key: value for key, value in keys.items() if value is not None}


class Drill:
    """One workload file, and what running it leaves behind."""

    def __init__(self, folder: Path, duration_s, faults=(), waits=(), **fleet):
        self.folder, self.out, self.file, self.faults = folder, folder / "out", folder / "workload.toml", faults
        self.wrapper = []
        tables = [
            ("", {"seed": 1, "duration_s": duration_s}),
            ("[fleet]", {"hosts": HOSTS, "workers_per_host": WORKERS_PER_HOST, **fleet}),
            ("[model]", {"tensors": 40, "bytes": 65536, "dtypes": ["f32", "bf16", "i64"]}),
            ("[step]", {"compute_ms": 60, "jitter": 0.1, "order": "nearby", "samples_per_worker": 4}),
            *(("[[fault]]", keys) for keys in faults),
            *(("[[wait]]", keys) for keys in waits),
        ]
        lines = [[title, *(f"{key} = {json.dumps(value)}" for key, value in keys.items())] for title, keys in tables]
        self.file.write_text("\n".join(line for table in lines for line in table))

    def start(self, *flags, out=None):
        command = [*self.wrapper, INSTEP, "drill", self.file, "--out", out or self.out, *flags]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        return subprocess.Popen(list(map(str, command)), text=True, env=os.environ | {"INSTEP_TOKEN": TOKEN}, **pipes)

    def run(self, *flags, code=0):
        drill = self.start(*flags)
        self.stdout, self.stderr = drill.communicate()
        assert drill.returncode == code, self.stdout + self.stderr
        assert not self.leftovers()
        return self

    def passes(self, *flags):
        """Every fault was applied, no promise was broken, and nothing fell over by itself."""
        self.run(*flags)
        assert self.report["violations"] == []
        assert re.search(r"goodput \d\.\d{3}", self.stdout.splitlines()[-1])
        assert self.report["errors"] == []
        assert (self.report["resume_s"] is not None) == self.report["workload"]["fleet"]["store"]
        applied = {event["id"].split(".")[0] for event in self.events("fault")}
        assert applied == {str(index) for index in range(len(self.faults))}
        return self

    @property
    def report(self):
        return json.loads((self.out / "report.json").read_text())

    def events(self, kind, out=None):
        file = (out or self.out) / "events.jsonl"
        lines = file.read_text().splitlines(keepends=True) if file.exists() else []
        return [event for line in lines if line.endswith("}\n") and (event := json.loads(line))["event"] == kind]

    def members(self):
        """The size of each epoch, by the leader's account."""
        return [epoch["members"] for status in self.events("status") for epoch in status["epochs"]]

    def leftovers(self):
        """Processes, mounts, loop devices and disks that mention this drill's folder."""
        found = list(self.folder.glob("*/instep-disks"))
        # A glob would look at each file, and raise if its process had just ended.
        commands = [process / "cmdline" for process in Path("/proc").iterdir() if process.name.isdigit()]
        lists = [*commands, *Path("/sys/block").glob("loop*/loop/backing_file")]
        for path in [*lists, Path("/proc/self/mounts")]:
            with contextlib.suppress(OSError):
                found += [path] * (f"{self.folder}/".encode() in path.read_bytes())
        return found


EVERYONE = HOSTS * WORKERS_PER_HOST


@finishing_both_ways
def test_faults_on_workers(tmp_path, finish):
    faults = [
        fault("kill", "worker", 0.5, 1),
        fault("vanish", "worker", 1.5, 1),
        fault("pause", "worker", 2.5, 2),
        fault("stall", "worker", 3, 3),
        fault("slow", "worker", 5, 1, factor=2),
        fault("notice", "worker", 5.5, 1),
        fault("join", "worker", 6, 2, count=2),
    ]
    waits = [{"at_s": 7.9, "members": EVERYONE + 2, "within_s": 30}]
    members = Drill(tmp_path, 10, faults, waits).passes("--set", f"step.finish={finish}").members()
    assert (max(members) >= EVERYONE + 2, members[-1]) == (True, EVERYONE)


@finishing_both_ways
def test_faults_on_hosts(tmp_path, finish):
    faults = [
        fault("kill", "host", 0.5, 1),
        fault("vanish", "host", 2, 1),
        fault("pause", "host", 4, 1.5),
        fault("slow", "host", 4, 1, factor=2),
        fault("notice", "host", 6, 1),
        fault("old_disk", "host", 7.5, 0.5, age_s=4),
        fault("join", "host", 8, 2),
    ]
    members = Drill(tmp_path, 12, faults).passes("--set", f"step.finish={finish}").members()
    assert members[-1] == EVERYONE


@finishing_both_ways
def test_every_way_of_being_wrong(tmp_path, finish):
    faults = [fault("mismatch", "worker", 0.5 + 0.7 * index, how=how) for index, how in enumerate(WAYS)]
    assert Drill(tmp_path, 7, faults).passes("--set", f"step.finish={finish}").report["checked"]["mismatches"] >= 1


@needs_firewall
def test_cuts(tmp_path):
    faults = [
        fault("cut", "host", 0.5, 1.5, count=2),
        fault("cut", "host", 4, 1.5, one_way=True),
        fault("cut_link", "host", 7, 2.5),
    ]
    drill = Drill(tmp_path, 13, faults).passes()
    assert {EVERYONE - 2 * WORKERS_PER_HOST, EVERYONE - WORKERS_PER_HOST} <= set(drill.members())


@needs_firewall
def test_hosts_that_cannot_reach_each_other_go_by_way_of_a_third(tmp_path):
    drill = Drill(tmp_path, 8, [fault("cut_link", "host", 1)]).passes()
    reasons = [epoch["reason"] for status in drill.events("status") for epoch in status["epochs"]]
    assert not [reason for reason in reasons if "can't reach" in reason]
    assert drill.members()[-1] == EVERYONE


def test_a_host_that_is_slow_in_every_step_is_let_go_and_comes_back(tmp_path):
    drill = Drill(tmp_path, 30, [fault("slow", "host", 1, 6, factor=8)], hosts=8, workers_per_host=2).passes()
    reasons = [epoch["reason"] for status in drill.events("status") for epoch in status["epochs"]]
    assert [reason for reason in reasons if "2 cost more time than they were worth" in reason]
    assert drill.members()[-1] == 16


@needs_volumes
def test_power_losses_and_a_full_disk(tmp_path):
    faults = [
        fault("power_loss", "host", 0.5, 0.5, count=2),
        fault("disk_full", "host", 2.5, 4),
        fault("power_loss", "all", 4, 0.5),
        fault("power_loss", "leader", 8, 0.5),
    ]
    assert Drill(tmp_path, 12, faults).passes().members()[-1] == EVERYONE


# A fault that still waits for a leader at the end is an error.
@pytest.mark.own_cores
@needs_volumes
@needs_firewall
@finishing_both_ways
def test_faults_on_control_machines(tmp_path, finish):
    faults = [
        fault("kill", "leader", 0.5, 1),
        fault("vanish", "standby", 4, 1),
        fault("pause", "leader", 7, 2),
        fault("old_disk", "standby", 10, 0.5, age_s=5),
        fault("cut", "leader", 13, 2),
        fault("power_loss", "all", 17, 0.5),
    ]
    drill = Drill(tmp_path, 23, faults, coordinators=3, store=True).passes("--set", f"step.finish={finish}")
    # On a slow machine a standby waits for longer than these faults last, so one machine may lead every term.
    # The kill and the power loss each need a term of their own.
    assert len({status["term"] for status in drill.events("status")}) >= 3


@pytest.mark.own_cores
@needs_firewall
@finishing_both_ways
@pytest.mark.parametrize("kind", ["kill", "pause", "cut"])
def test_a_standby_takes_over_from_a_leader_that_stays_away(tmp_path, kind, finish):
    # See `wants_office` in crates/protocol/src/coordinator/election/standby.rs.
    longest_wait_s = 5
    drill = Drill(tmp_path, 0.5 + longest_wait_s, [fault(kind, "leader", 0.5)], coordinators=3, store=True)
    drill.passes("--set", f"step.finish={finish}")
    (struck,) = drill.events("fault")
    statuses = [status for status in drill.events("status") if status["t_us"] > struck["t_us"]]

    def is_from_successor(status):
        # The address of c0 ends in 1.
        leader = f"c{int(re.split('[.:]', status['leader'])[3]) - 1}"
        return leader in {"c0", "c1", "c2"} - set(struck["names"])

    assert statuses and is_from_successor(statuses[-1])
    assert next(filter(is_from_successor, statuses))["t_us"] - struck["t_us"] <= longest_wait_s * 1e6


def test_two_control_machines_that_are_to_vanish_in_quick_succession_do_not_end_etcd(tmp_path):
    faults = [fault("vanish", "standby", 0.5, 1), fault("vanish", "standby", 1, 1)]
    drill = Drill(tmp_path, 15, faults, hosts=2, workers_per_host=1, coordinators=3).passes()
    assert len(drill.events("fault")) == 2


@finishing_both_ways
def test_faults_held_for_their_moment(tmp_path, finish):
    faults = [
        fault("kill", "host", 0.5, 0.5, during="round"),
        fault("kill", "worker", 0.5, 0.5, during="catch_up"),
        fault("pause", "host", 2.5, 1, during="commit"),
        fault("kill", "leader", 2.5, 0.5, during="snapshot"),
        fault("vanish", "host", 4, 0.5),
    ]
    Drill(tmp_path, 8, faults).passes("--set", f"step.finish={finish}", "--set", "model.bytes=2097152")


def test_a_trace_sizes_the_fleet(tmp_path):
    (tmp_path / "fleet.csv").write_text("seconds,hosts\n0,20\n60,40\n180,10\n240,30\n")
    faults = [{"do": "trace", "target": "host", "file": "fleet.csv", "speedup": 60}]
    waits = [{"at_s": 2.9, "members": 8, "within_s": 30}]
    members = Drill(tmp_path, 6, faults, waits, hosts=4, workers_per_host=2, store=True).passes().members()
    assert (max(members), members[-1]) == (8, 6)


def test_the_record_has_the_epoch_of_a_host_that_joins_at_the_very_end(tmp_path):
    drill = Drill(tmp_path, 1, [fault("join", "host", 0.99)], hosts=2, workers_per_host=1).passes()
    assert drill.members()[-1] == 3


@pytest.mark.parametrize("stand_in", ["rust", "python"])
def test_a_slow_store_with_outages(tmp_path, stand_in):
    faults = [fault("outage", "store", 1, 2), fault("vanish", "host", 4, 1), fault("outage", "store", 7)]
    drill = Drill(tmp_path, 8, faults, hosts=4, workers_per_host=2, store=True, store_ms=[10, 50])
    report = drill.passes("--stand-in", stand_in).report
    assert report["store"]["bytes_put"] > report["steps"] * 65536 / 2
    assert report["store"]["puts_per_s"] > 0 and report["store"]["bytes_got"] > 0
    assert (report["reloads"], report["commit_lag_ms"]["count"]) == (0, report["steps"])
    assert 0 <= report["plan_hit_rate"] <= 1 and 0 <= report["cpu_steal"]["worst"] <= 1
    # Nothing can be committed in an outage. A step that was saved just before it may still be announced.
    began, ended = drill.events("fault")[0]["t_us"], drill.events("undo")[0]["t_us"]
    committed = [status["committed"] for status in drill.events("status") if began < status["t_us"] < ended]
    assert not committed or committed[-1] - committed[0] <= 1


HALVED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/reading-back-halves-a-store.md")


@pytest.mark.parametrize("mb_s", [pytest.param(1.5, marks=HALVED), 3])
def test_a_store_that_is_slower_than_the_log_gets_snapshots_until_the_job_slows_down(tmp_path, mb_s):
    faults = [fault("vanish", "host", 9, 1), fault("slow", "host", 14, factor=15, share=1.0)]
    drill = Drill(tmp_path, 35, faults, hosts=3, workers_per_host=1, store=True, store_mb_s=[mb_s, mb_s])
    drill.passes("--set", "model.bytes=600000", "--set", "model.state_ratio=3")
    by_snapshots = [status["by_snapshots"] for status in drill.events("status")]
    assert True in by_snapshots and False in by_snapshots[by_snapshots.index(True) :]


def test_so_do_slow_disks_without_a_store(tmp_path, monkeypatch):
    source = Path(__file__).parents[1] / "benchmarks" / "saving" / "slow_disk.c"
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", tmp_path / "slow.so"], check=True)
    monkeypatch.setenv("LD_PRELOAD", str(tmp_path / "slow.so"))
    monkeypatch.setenv("SLOW_MB", "1.5")
    faults = [fault("vanish", "host", 9, 1), fault("slow", "host", 14, factor=15, share=1.0)]
    drill = Drill(tmp_path, 35, faults, hosts=3, workers_per_host=1, store=False)
    drill.passes("--set", "model.bytes=600000", "--set", "model.state_ratio=3")
    by_snapshots = [status["by_snapshots"] for status in drill.events("status")]
    assert True in by_snapshots and False in by_snapshots[by_snapshots.index(True) :]


def test_damage_to_the_store_is_repaired_before_the_final_resume(tmp_path):
    faults = [fault("damage", "store", 1, count=3), fault("damage", "store", 3, share=1.0)]
    drill = Drill(tmp_path, 5, faults, hosts=3, workers_per_host=2, store=True).passes()
    first, second = (event["names"] for event in drill.events("fault"))
    assert len(first) == 3 and any("deleted" in name for name in second) and any("flipped" in name for name in second)


def test_a_store_that_holds_nothing_sound_fails_the_final_resume(tmp_path):
    store = tmp_path / "store"
    drill = Drill(tmp_path, 2, [fault("kill", "host", 1, count=2)], hosts=2, workers_per_host=1, store=True)
    process = drill.start("--store", store.as_uri())
    try:
        # Behind the drill's back, with no host left to repair it.
        wait_until(lambda: drill.events("fault"), "the hosts to be killed")
        shutil.rmtree(store / "data", ignore_errors=True)
    finally:
        output = process.communicate()
    assert process.returncode == 1, output
    assert [violation["promise"] for violation in drill.report["violations"]] == ["saved"]
    assert "did not resume from its store" in drill.report["violations"][0]["message"]


def test_a_throttled_host_is_the_slowest(tmp_path):
    drill = Drill(tmp_path, 5, [fault("throttle", "host", 0.5, 4, factor=3)], hosts=3, workers_per_host=2)
    process = drill.start("--coordinator-flags", "--patience 20")
    try:
        wait_until(lambda: drill.events("fault") and drill.events("usage"), "the fault")
        (host,) = drill.events("fault")[0]["names"]
        agent = wait_until(lambda: [event["pid"] for event in drill.events("usage") if event["name"] == host], host)[0]
        # Its agent is stopped and continued, over and over.
        for is_stopped in [True, False] * 3:
            wait_until(lambda wanted=is_stopped: (") T " in Path(f"/proc/{agent}/stat").read_text()) == wanted, host)
    finally:
        output = process.communicate()
    assert process.returncode == 0, output
    assert drill.report["slowest_host"]["name"] == host


@needs_firewall
def test_a_host_that_cannot_reach_the_leader_counts_as_healthy(tmp_path):
    faults = [fault("cut_control", "host", 0.5, 0.3, count=2), fault("cut_control", "host", 3, 2)]
    drill = Drill(tmp_path, 8, faults, coordinators=3).passes()
    assert {event["effect"] for event in drill.events("fault")} == {"healthy"}


def test_an_external_store_cannot_be_delayed_or_harmed(tmp_path):
    url = (tmp_path / "store").as_uri()
    assert "`fleet.store_ms`" in Drill(tmp_path, 1, store=True, store_ms=[5, 9]).run("--store", url, code=2).stderr
    assert (
        "`fault[0]`" in Drill(tmp_path, 1, [fault("damage", "store", 0)], store=True).run("--store", url, code=2).stderr
    )


def test_three_machines_resume_from_an_external_store(tmp_path):
    drill = Drill(tmp_path, 3, hosts=4, workers_per_host=1, store=True)
    machines = ",".join(f"127.11.{os.getpid() % 250}.{index + 1}" for index in range(3))
    flags = ["--machines", machines, "--start-at", time.time() + 3, "--store", (tmp_path / "store").as_uri()]
    outs = [tmp_path / f"out{index}" for index in range(3)]
    for machine in [drill.start(*flags, "--index", index, out=out) for index, out in enumerate(outs)]:
        output = machine.communicate()
        assert machine.returncode == 0, output
    check = subprocess.run([INSTEP, "check", *outs, "--out", drill.out], capture_output=True, text=True)
    assert check.returncode == 0, check.stdout + check.stderr
    assert drill.report["resume_s"] is not None and drill.report["store"] is None


@finishing_both_ways
def test_single_processes_of_groups_are_hit(tmp_path, finish):
    hits = ["kill", "pause", "kill", "notice", "vanish", "kill", "stall", "pause"]
    faults = [fault(do, "worker", 0.5 + turn, 1.5) for turn, do in enumerate(hits)]
    faults += [fault("mismatch", "worker", 9, how="shape"), fault("kill", "host", 10, 1)]
    drill = Drill(tmp_path, 13, faults, hosts=4, workers_per_host=2, processes_per_worker=[4, 2, 1, 2], store=True)
    drill.passes("--set", f"step.finish={finish}")


def test_stand_ins_in_python(tmp_path):
    faults = [fault("pause", "worker", 0.5, 1), fault("mismatch", "worker", 2.5, how="reshape")]
    Drill(tmp_path, 4, faults, hosts=2, workers_per_host=2).passes("--stand-in", "python")


def test_the_schedule_waits_for_a_stand_in_in_python_that_is_slow_to_start(tmp_path):
    python = tmp_path / "python"
    python.write_text(f'#!/bin/sh\nmkdir "{tmp_path}/first" && sleep 8\nexec "{sys.executable}" "$@"\n')
    python.chmod(0o755)
    drill = Drill(tmp_path, 1, [fault("pause", "worker", 0, 0.1)], hosts=3, workers_per_host=1)
    drill.passes("--stand-in", "python", "--python", python)
    assert drill.events("fault")[0]["t_us"] > drill.events("launch")[0]["t_us"] + 8e6


def test_three_machines_of_which_one_is_killed_and_started_again(tmp_path):
    drill = Drill(tmp_path, 9, [fault("vanish", "host", 0.5, 1), fault("kill", "leader", 6, 0.5)], hosts=4)
    machines = ",".join(f"127.9.{os.getpid() % 250}.{index + 1}" for index in range(3))
    start_at = time.time() + 3
    outs = [tmp_path / f"out{index}" for index in range(3)]

    def start(index):
        flags = ["--machines", machines, "--index", index, "--start-at", start_at, "--data", tmp_path / f"data{index}"]
        return drill.start(*flags, out=outs[index])

    running = [start(index) for index in range(3)]
    try:
        time.sleep(start_at + 3 - time.time())
        running[2].kill()
        running[2].communicate()
        running[2] = start(2)
        for machine in running:
            output = machine.communicate()
            assert machine.returncode == 0, output
    finally:
        for machine in running:
            machine.kill()
    assert not drill.leftovers()
    assert sorted(event["do"] for out in outs for event in drill.events("fault", out)) == ["kill", "vanish"]
    assert drill.events("status", outs[0])[-1]["members"] == 4 * WORKERS_PER_HOST
    check = subprocess.run([INSTEP, "check", *outs], capture_output=True, text=True, cwd=tmp_path)
    assert check.returncode == 0, check.stdout + check.stderr


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL])
def test_a_drill_that_is_stopped_leaves_nothing(tmp_path, number):
    privileged = [fault("power_loss", "host", 30), fault("cut", "host", 30)]
    privileged *= not (needs_volumes.args[0] or needs_firewall.args[0])
    drill = Drill(tmp_path, 60, [fault("pause", "host", 0.1), fault("vanish", "host", 0.1), *privileged])
    process = drill.start()
    try:
        wait_until(lambda: len(drill.events("fault")) == 2, "the faults")
        assert len(drill.leftovers()) > EVERYONE
    finally:
        process.send_signal(number)
        process.communicate()
    assert process.returncode == (130 if number == signal.SIGINT else -number)
    wait_until(lambda: not drill.leftovers(), "everything to be gone", timeout=10)


def test_a_job_that_stands_still_at_the_end_fails_however_short_the_drill(tmp_path):
    drill = Drill(tmp_path, 2, [fault("kill", "worker", 1), fault("kill", "host", 5)], hosts=1, workers_per_host=2)
    drill.run("--coordinator-flags", "--min-workers 2", code=1)
    assert [violation["promise"] for violation in drill.report["violations"]] == ["progress"]
    assert "`fault[1]` never falls due" in drill.stderr


def test_a_drill_that_is_interrupted_while_its_job_stands_still_does_not_pass(tmp_path):
    drill = Drill(tmp_path, 2, [fault("kill", "worker", 1)], hosts=1, workers_per_host=2)
    process = drill.start("--coordinator-flags", "--min-workers 2")
    try:
        wait_until(lambda: drill.events("end"), "the end of the schedule")
    finally:
        process.terminate()
        output = process.communicate()[0]
    assert process.returncode == 130 and output.splitlines()[-1].startswith("interrupted"), output
    assert not drill.report["passed"]


@pytest.mark.own_cores
def test_a_wide_job_on_too_few_cores_gets_slower_removes_nobody_and_keeps_its_leader(tmp_path):
    # So many hosts sum in groups, and a loss gives most of them new peers. They get one core on any machine.
    hosts = 56
    faults = [fault("kill", "host", 1, 2), fault("vanish", "host", 6)]
    drill = Drill(tmp_path, 10, faults, hosts=hosts, workers_per_host=1, coordinators=3, store=True)
    with one_core() as drill.wrapper:
        report = drill.passes().report
    assert (report["healthy_removed"], report["leader_changes"]) == (0, 0), report["epoch_changes"]
    assert drill.members()[-1] == hosts - 1
    assert report["step_ms"]["p50"] > 1.5 * 60, "the job was not starved"
    assert report["per_step"]["leader_messages"] > hosts


def test_a_final_resume_that_is_interrupted_breaks_no_promise(tmp_path):
    drill = Drill(tmp_path, 1, hosts=1, workers_per_host=2, store=True, store_ms=[100, 100])
    process = drill.start()
    try:
        wait_until(lambda: drill.events("resume"), "the final resume")
    finally:
        process.send_signal(signal.SIGINT)
        output = process.communicate()[0]
    assert process.returncode == 130 and drill.report["violations"] == [], output
    assert drill.report["unchecked"][0] == "the final resume from the store was interrupted"


def test_a_process_that_falls_over_while_the_store_is_repaired_fails_the_drill(tmp_path):
    drill = Drill(tmp_path, 2, [fault("damage", "store", 1)], hosts=1, workers_per_host=2, store=True)
    process = drill.start()
    try:
        next(line for line in process.stderr if "to repair its store" in line)
        (worker, *_) = (event for event in drill.events("started") if "w" in event["label"])
        os.kill(worker["pid"], signal.SIGKILL)
    finally:
        output = process.communicate()[0]
    assert process.returncode == 1 and "ended by itself" in drill.report["errors"][0], output


def test_a_job_that_stands_still_at_the_end_fails_on_many_machines_too(tmp_path):
    drill = Drill(tmp_path, 4, [fault("kill", "worker", 3)], hosts=2, workers_per_host=1)
    machines = ",".join(f"127.10.{os.getpid() % 250}.{index + 1}" for index in range(2))
    flags = ["--machines", machines, "--start-at", time.time() + 3, "--coordinator-flags", "--min-workers 2"]
    outs = [tmp_path / f"out{index}" for index in range(2)]
    for machine in [drill.start(*flags, "--index", index, out=out) for index, out in enumerate(outs)]:
        output = machine.communicate()
        assert machine.returncode == 0, output
    check = subprocess.run([INSTEP, "check", *outs], capture_output=True, text=True, cwd=tmp_path)
    assert check.returncode == 1 and "the job hung" in check.stdout, check.stdout + check.stderr


def test_a_healthy_worker_that_is_never_admitted_fails_however_short_the_drill(tmp_path):
    drill = Drill(tmp_path, 3, [fault("kill", "worker", 1, 1)], hosts=1, workers_per_host=2)
    process = drill.start()
    try:
        # Behind the drill's back, the job is left with no room for the worker's successor.
        wait_until(lambda: drill.events("status"), "the leader")
        leader, environment = drill.events("status")[0]["leader"], os.environ | {"INSTEP_TOKEN": TOKEN}
        subprocess.run([INSTEP, "resize", "--join", leader, "--max-workers", "1"], env=environment, check=True)
    finally:
        output = process.communicate()
    assert process.returncode == 1, output
    assert [violation["promise"] for violation in drill.report["violations"]] == ["progress"]
    assert "it got no step for" in drill.report["violations"][0]["message"]


def test_the_schedule_stands_still_in_a_wait_and_one_that_lasts_too_long_is_an_error(tmp_path):
    faults, waits = [fault("join", "worker", 1.5)], [{"at_s": 1, "members": 3, "within_s": 3}]
    drill = Drill(tmp_path, 2, faults, waits, hosts=2, workers_per_host=1).run(code=2)
    assert drill.report["errors"] == ["the wait at 1 s did not see 3 members within 3 s"]
    assert drill.events("fault")[0]["t_us"] > drill.events("start")[0]["t_us"] + 4.4e6


def test_a_bad_wait_is_refused(tmp_path):
    drill = Drill(tmp_path, 2, waits=[{"at_s": 1, "members": 3, "within_s": 3}])
    assert "`wait[0].within_s`" in drill.run("--set", "wait.0.within_s=-1", code=2).stderr
    many = "--machines", "127.0.0.1", "--index", 0, "--start-at", time.time() + 600
    assert "no `[[wait]]` can stop" in drill.run(*many, code=2).stderr


def test_a_bad_file_names_its_key(tmp_path):
    drill = Drill(tmp_path, 1, [fault("slow", "host", 0, factor=-1)]).run(code=2)
    assert "fault[0].factor" in drill.stderr


def test_a_fault_that_cannot_be_applied_is_an_error(tmp_path):
    drill = Drill(tmp_path, 1, [fault("kill", "host", 0.1, count=HOSTS + 1)]).run(code=2)
    assert "`fault[0]` (kill host" in drill.stderr


# The import of PyTorch counts towards the limit of the drill's start.
@pytest.mark.own_cores
def test_stand_ins_in_pytorch(tmp_path):
    faults = [fault("pause", "worker", 0.5, 1), fault("vanish", "host", 3)]
    drill = Drill(tmp_path, 5, faults, hosts=3, workers_per_host=1, store=True)
    drill.passes("--stand-in", "torch", "--set", 'model.dtypes=["f32", "bf16"]')
    assert drill.report["steps"] > 0 and max(drill.members()) == 3
