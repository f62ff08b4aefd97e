"""`instep drill WORKLOAD -- PROGRAM`: a user's own program under a workload's faults."""

import json
import re
import subprocess
import sys

import pytest

from harness import INSTEP
from harness.cluster import ROOT
from test_drill import TOKEN, Drill, fault
from test_manual import Operator, samples

PATIENT = ["--coordinator-flags", "--patience 3"]
PROGRAM = """
import json, os, sys, time
import numpy as np
import instep

def setting(name, default=None):
    return json.loads(sys.argv[1]).get(name, default)

print(json.dumps({name: os.environ.get(name) for name in ("INSTEP_TOKEN", "LOCAL_RANK", "AWS_PROFILE")}), flush=True)
state = {"w": np.zeros(1 << 16, np.float32)}

def apply(update):
    state["w"] += update["w"]
    if update.step == setting("drifts_at") and "h0w0" in os.environ["INSTEP_DRILL"] and not update.replayed:
        state["w"] += 1

with instep.join(state, apply, global_batch=12) as job:
    for step in job.steps(until=setting("until")):
        time.sleep(0.02 * len(step.samples))
        if step.number == setting("crashes_at"):
            raise RuntimeError("the loss has exploded")
        step.submit("w", np.full(1 << 16, sum(step.samples) % 7, np.float32), "sum")
        step.submit("loss", 1 / step.number)
        step.advance()
if setting("needs_result"):
    assert job.outcome == "finished"
"""


def program(tmp_path, **settings):
    (tmp_path / "train.py").write_text(PROGRAM)
    return [sys.executable, tmp_path / "train.py", json.dumps(settings)]


def small(tmp_path, duration_s, faults=(), **fleet):
    return Drill(tmp_path, duration_s, faults, **{"hosts": 3, "workers_per_host": 2} | fleet)


def test_a_program_in_a_script_suffers_the_faults_and_is_scored_against_its_calm_pace(tmp_path, monkeypatch):
    monkeypatch.setenv("AWS_PROFILE", "for-the-data")
    faults = [
        fault("kill", "worker", 0.5, 1),
        fault("notice", "worker", 1, 1),
        fault("stall", "worker", 2, 1),
        fault("vanish", "host", 3, 1),
        fault("kill", "leader", 5, 1),
    ]
    drill = small(tmp_path, 8, faults, coordinators=3, store=True)
    drill.passes(*PATIENT, "--", "sh", "-c", '"$@"; exit $?', "script", *program(tmp_path))

    report, calm = drill.report, drill.report["calm_pace"]
    assert calm["workers"] == 6 and calm["step_ms"] >= 40
    assert calm["samples_per_s"] == pytest.approx(12e3 / calm["step_ms"], rel=1e-3)
    assert 0 < report["samples"] <= 12 * (report["steps"] + 10) and report["goodput"] > 0
    assert 0 < report["time_in_steps"] < 1
    assert "of the calm pace" in drill.stdout and "applied as `pause`" in drill.stdout
    assert {stall["do"] for stall in report["stalls"]} == {"kill", "notice", "pause", "vanish"}
    assert report["admit_s"]["count"] == report["program"]["catch_up_s"]["count"] >= 2
    # Among three hosts, a result of 256 KiB takes four times as much. It is stored once.
    assert report["bytes"]["sent_per_step"] > 256 << 10 and report["bytes"]["stored_per_step"] > 128 << 10
    assert report["store"]["bytes_held"] > 256 << 10
    promises = {it["promise"]: it for it in report["program"]["promises"]}
    assert {name for name, it in promises.items() if it["checked"]} == {"one_of_each", "saved", "one_epoch"}
    assert {name for name, it in promises.items() if it["unchecked"]} == {"one_of_each", "same_state", "mismatch"}
    assert "resumed from its store alone" in promises["saved"]["checked"]

    seen = json.loads((drill.out / "logs/h1w1.log").read_text().splitlines()[0])
    assert (seen["LOCAL_RANK"], seen["AWS_PROFILE"]) == ("1", "for-the-data")
    assert seen["INSTEP_TOKEN"] not in (TOKEN, None), "the user's token would open the real job"

    record = drill.out / "histories/resumed.record"
    record.write_text(re.sub(r'"start":\d+', '"start":0', record.read_text()))
    check = subprocess.run([INSTEP, "check", drill.out], capture_output=True, text=True)
    assert check.returncode == 1 and "trained sample" in check.stdout


def test_the_manuals_sharded_program_is_drilled_in_groups(tmp_path):
    (sample,) = samples("groups.md", "python")
    (tmp_path / "train.py").write_text(sample.replace("until=100", ""))
    faults = [fault("kill", "worker", 0.5, 0.5)]
    drill = small(tmp_path, 2, faults, hosts=2, workers_per_host=1, processes_per_worker=2, store=True)
    drill.passes("--coordinator-flags", "--patience 30", "--", sys.executable, tmp_path / "train.py")
    assert drill.report["calm_pace"]["workers"] == 2 and drill.report["admit_s"]["count"] == 1


def test_the_drill_of_a_program_in_the_manual_passes(cluster):
    (cluster.dir / "bad-day.toml").write_text(*samples("drill.md", "toml"))
    (cluster.dir / "train.py").write_text(samples("../README.md", "python")[0].replace("until=100", ""))
    command = samples("drill.md", "sh")[1].replace(" -- ", " --duration 4 --set fleet.hosts=3 -- ")
    output = Operator(cluster).run(command.replace(" -- ", " --set fault.0.every_s=3 -- "))
    assert "of the calm pace" in output and "stall     vanish host" in output
    assert (ROOT / "docs/drill.md").read_text().count("unchecked promise") == output.count("unchecked promise")


@pytest.mark.parametrize(
    ("settings", "code", "words"),
    [
        ({"crashes_at": 2}, 1, ["failed before the schedule began (exit status: 1)", "the loss has exploded"]),
        ({"crashes_at": 120}, 1, ["failed before the schedule", "RuntimeError: the loss has exploded"]),
        ({"until": 3}, 2, ["finished before the schedule began", "more steps"]),
        ({"until": 120}, 2, ["finished before the schedule", "more steps"]),
    ],
)
def test_a_program_that_crashes_or_ends_early_stops_the_drill_and_is_named(tmp_path, settings, code, words):
    drill = small(tmp_path, 1000).run(*PATIENT, "--", *program(tmp_path, **settings), code=code)
    (error,) = drill.report["errors"]
    assert all(word in error and word in drill.stdout for word in words), error
    assert not drill.report["passed"] and drill.report["violations"] == []


def test_a_program_that_fails_after_a_notice_is_reported(tmp_path):
    drill = small(tmp_path, 1000, [fault("notice", "host", 0.5)])
    drill.run(*PATIENT, "--", *program(tmp_path, needs_result=True), code=1)
    assert "after a notice" in drill.stdout and "AssertionError" in drill.stdout


def test_a_state_that_drifts_fails_the_drill(tmp_path):
    drill = small(tmp_path, 1, hosts=3, workers_per_host=1).run(*PATIENT, "--", *program(tmp_path, drifts_at=8), code=1)
    assert "the state of h0w0 differed from the job's" in drill.stdout


@pytest.mark.parametrize(
    ("arguments", "code", "words"),
    [
        (["--", "no-such-program"], 1, "can't start no-such-program"),
        (["--start-timeout", "2", "--", "sleep", "600"], 1, "raise --start-timeout"),
        (["--", "true"], 2, "it must join the job"),
        (["--", INSTEP, "run", "--workers", "1"], 2, "the command of one worker"),
        (["--coordinator-flags", "--store=file:///nowhere", "--", "true"], 2, "must not touch a real job"),
        (["--agent-flags", "--join 127.0.0.1:1", "--", "true"], 2, "must not touch a real job"),
        (["--stand-in", "torch", "--", "true"], 2, "cannot be used with"),
    ],
)
def test_what_is_no_worker_gets_a_clear_error(tmp_path, arguments, code, words):
    drill = small(tmp_path, 1000).run(*arguments, code=code)
    assert words in drill.stdout + drill.stderr
