"""`instep run --program-version` and `instep require`."""

import re
import subprocess
import time

import numpy as np
import pytest

import instep
from harness import await_flag, log, wait_until
from harness.cluster import command_for
from released_archives import Release
from test_fork import BATCH, exported, train, weights_after
from test_monitoring import BROWSER

PACE = {"compute_s": 0.02}


def versions(status):
    return sorted(host["program_version"] for host in status["hosts"])


@pytest.mark.parametrize("options", [{}, {"max_workers": 2}, {"save_every": 600}, {"store": None}], ids=str)
def test_old_hosts_leave_one_for_each_successor_and_no_step_is_lost(cluster, options):
    options = {"store": cluster.store(), "patience": 600, "min_workers": 2} | options
    cluster.coordinator(**{name: value for name, value in options.items() if value is not None})
    old = [cluster.host(train, args=PACE, program_version="v1") for _ in range(2)]
    cluster.wait_members(2)
    assert "leave as their successors arrive" in cluster.operate("require", "--program-version", "v2 <b>")

    cluster.host(train, args=PACE, program_version="v2 <b>")
    status = cluster.wait_status(lambda status: versions(status) == ["v1", "v2 <b>"], "one host to leave")
    status = cluster.wait_status(lambda it: it["agreed"] > status["agreed"] + 25, "further steps")
    assert versions(status) == ["v1", "v2 <b>"] and status["rollout"]["other_hosts"] == 1
    assert "v2 <b> is required" in (screen := cluster.attempt("status").stdout) and "version v1" in screen

    cluster.host(train, args=PACE, program_version="v2 <b>")
    cluster.finish(*old)
    assert all("the job requires version v2 <b>" in host.output() for host in old)
    late = cluster.host(train, args=PACE, program_version="v1")
    cluster.finish(late)
    (refused,) = (status := cluster.status())["refused"]
    assert (refused["host"], refused["program_version"]) == (late.name, "v1") and "requires" in refused["reason"]
    assert all(epoch["members"] >= 2 for epoch in status["epochs"] if epoch["step"] > 1)
    step = int(cluster.operate("keep"))
    assert exported(cluster, "--join", cluster.addresses(), "--step", step)[2] == weights_after(range(step * BATCH))


def train_or_fail(steps=None, error="the new version is broken"):
    with instep.join({}, lambda update: None, batch=1) as job:
        for count, step in enumerate(job.steps()):
            time.sleep(0.02)
            if count == steps:
                raise ValueError(error)
            step.advance()


@pytest.mark.parametrize("options", [{}, {"max_workers": 2}], ids=str)
def test_a_bad_new_version_leaves_the_old_hosts_training(cluster, options):
    cluster.coordinator(store=cluster.store(), patience=600, **options)
    old = [cluster.host(train_or_fail, program_version="good") for _ in range(2)]
    cluster.wait_members(2)
    cluster.operate("require", "--program-version", "bad")
    for steps in 0, 5:
        assert cluster.host(train_or_fail, 2, {"steps": steps}, program_version="bad", restarts=1).wait() == 1
    status = cluster.wait_committed(cluster.wait_members(2)["committed"] + 25)
    assert all(host.running for host in old) and status["rollout"]["replaced_workers"] == 0
    assert "host-2 with version bad" in (screen := cluster.attempt("status").stdout) and "is broken" in screen


def train_and_drift(drifts, words=1, flushes=False):
    """Its replays are right, so the difference shows only once it is a member."""
    state = {"w": np.zeros(words, np.int64)}

    def apply(update):
        state["w"][-1] += 1 + (drifts and not update.replayed)

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps():
            log("count", is_right=bool(state["w"][-1] == step.number - 1), drifts=drifts)
            time.sleep(0.02)
            if step.advance() and flushes and job.flush():
                log("confirmed", is_right=bool(state["w"][-1] == step.number))


def train_and_drift_from(first):
    state = {"w": 0}

    def apply(update):
        state["w"] += 1 + (first is not None and update.step >= first)

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps():
            time.sleep(0.02)
            step.advance()


@pytest.mark.parametrize(
    ("options", "args"),
    [({}, {}), ({}, {"words": 500_000}), ({}, {"flushes": True}), ({"save_every": 0.1}, {"words": 500_000})],
    ids=str,
)
def test_a_version_that_drifts_does_not_outvote_the_old_members(cluster, options, args):
    cluster.coordinator(store=cluster.store(), patience=600, min_workers=2, **options)
    old = [cluster.host(train_and_drift, args=args | {"drifts": False}, program_version="good") for _ in range(2)]
    cluster.wait_committed(3)
    cluster.operate("require", "--program-version", "bad")
    # So the new workers take their first step together, however slowly they start.
    cluster.operate("resize", "--min-workers", 7)
    new = cluster.host(train_and_drift, 5, args | {"drifts": True}, program_version="bad")
    wait_until(lambda: not all(host.running for host in [*old, new]), "a host to exit", 120)
    assert all(host.running for host in old) and "StateMismatch" in new.output()
    cluster.operate("resize", "--min-workers", 2)
    cluster.wait_committed(cluster.status()["agreed"] + 3)
    assert all(event.is_right for event in cluster.events("count") if not event.drifts)
    assert all(event.is_right for event in cluster.events("confirmed"))


def test_a_version_that_drifts_does_not_outvote_a_lone_old_member(cluster):
    cluster.coordinator(store=cluster.store(), patience=600)
    old = cluster.host(train_and_drift_from, args={"first": None}, program_version="good")
    cluster.wait_committed(3)
    cluster.operate("require", "--program-version", "bad")
    cluster.operate("resize", "--min-workers", 4)
    step = cluster.wait_status(lambda it: it["min_workers"] == 4, "the new limit")["agreed"] + 1
    new = cluster.host(train_and_drift_from, 3, {"first": step}, program_version="bad")
    wait_until(lambda: not (old.running and new.running), "a host to exit", 120)
    assert old.running and "StateMismatch" in new.output()
    cluster.operate("resize", "--min-workers", 1)
    cluster.wait_committed(step + 3)


def train_until_held(steps=None):
    with instep.join({}, lambda update: None, batch=1) as job:
        for count, step in enumerate(job.steps()):
            time.sleep(0.02)
            if count == steps and job.flush():
                log("held")
                await_flag("never")
            step.advance()


def test_a_rollout_that_the_last_release_has_begun_goes_on(cluster, monkeypatch):
    release, options = Release("9aeb2be8", "").checkout / ".venv/bin", {"store": cluster.store(), "patience": 600}
    with monkeypatch.context() as patch:
        patch.setattr("harness.cluster.INSTEP", str(release / "instep"))
        patch.setattr("harness.cluster.command_for", lambda *it: [str(release / "python"), *command_for(*it)[-2:]])
        cluster.coordinator(**options)
        cluster.host(train_until_held, 2, program_version="v1")
        cluster.wait_committed(3)
        cluster.operate("require", "--program-version", "v2")
        cluster.host(train_until_held, args={"steps": 3}, program_version="v2")
        cluster.wait_events("held", 1)
        committed = cluster.status()["committed"]
        for process in [*cluster.coordinators, *cluster.hosts]:
            process.kill()

    address = cluster.coordinators.pop().address
    cluster.coordinator(listen=address, init=False, **options)
    old = cluster.host(train_or_fail, program_version="v1")
    assert cluster.host(train_or_fail, 2, {"steps": 5}, program_version="v2").wait() == 1
    status = cluster.wait_committed(max(committed, cluster.status()["agreed"]) + 15)
    assert old.running and status["rollout"]["replaced_workers"] == 0
    cluster.host(train_or_fail, program_version="v2")
    cluster.finish(old)


@pytest.mark.parametrize("text", ["", "two\nlines", "x" * 101], ids=["empty", "lines", "long"])
def test_a_version_is_one_short_line(cluster, text):
    for command in ["require", "--join", cluster.free_address()], ["run", "--workers", 1]:
        result = cluster.command(*command, "--program-version", text)
        assert result.returncode == 2 and "must be one line" in result.stderr


@pytest.mark.skipif(not BROWSER, reason="needs Chromium")
def test_the_page_shows_versions_and_refusals_as_text(cluster):
    cluster.coordinator(store=cluster.store(), patience=600, http=cluster.free_address())
    cluster.host(train_or_fail, program_version="<img src=x>")
    cluster.wait_committed(3)
    assert cluster.host(train_or_fail, 1, {"steps": 0, "error": "<img src=y>"}).wait() == 1
    cluster.operate("require", "--program-version", "<img src=z>")
    flags = ["--headless", "--no-sandbox", "--no-proxy-server", "--disable-background-networking"]
    flags += ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*", f"--user-data-dir={cluster.dir / 'browser'}"]
    flags += ["--virtual-time-budget=2500", "--dump-dom", cluster.status()["page"]]
    shown = subprocess.run([BROWSER, *flags], capture_output=True, text=True, timeout=120).stdout
    assert re.search('id="program">&lt;img src=x&gt; on 1 of [^<]*&lt;img src=z&gt; is required</dd>', shown)
    assert re.search(r'id="refused">host-1, \d+ s ago: ValueError: &lt;img src=y&gt;</dd>', shown)
