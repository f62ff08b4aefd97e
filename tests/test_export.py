"""`instep export`: from a running job, from hosts' directories, and from a store."""

import json
import shutil

import numpy as np
import pytest
from safetensors import safe_open

import chronicle
import instep
from chronicle import kill, start, state_after, stop_and_check, train
from harness import await_flag, log, wait_until
from harness.store_proxy import StoreProxy

BALLAST = 3 << 20


def export(cluster, *source) -> tuple[int, dict, str]:
    """Checks that the file holds the state after the step that it names. Returns that step, the cursor and stderr."""
    result = cluster.command("export", "--out", cluster.dir / "state.safetensors", *source)
    assert (result.returncode, result.stdout) == (0, ""), result.stderr
    with safe_open(cluster.dir / "state.safetensors", "np") as file:
        metadata, arrays = file.metadata(), {name: file.get_tensor(name) for name in file.keys()}
    step = int(metadata["step"])
    state = state_after(cluster, step, BALLAST)
    moments = {f"optimizer/moments/{name}": moment for name, moment in state["optimizer"]["moments"].items()}
    np.testing.assert_equal(arrays, {f"model/{name}": array for name, array in state["model"].items()} | moments)
    assert ["seed", state["seed"]] in json.loads(metadata["meta"])["dict"]
    return step, json.loads(metadata["cursor"]), result.stderr


def dirs(*hosts) -> list:
    return [word for host in hosts for word in ("--dir", host.dir)]


def test_a_job_on_one_machine_exports_its_last_step(cluster):
    cluster.finish(cluster.host(train, 2, {"until": 12, "ballast": BALLAST, "global_batch": 5}))
    step, cursor, said = export(cluster, *dirs(*cluster.hosts))
    assert (step, cursor) == (12, {"next": 60, "owed": []})
    assert "warning" not in said


def test_a_running_job_exports_its_newest_snapshot(cluster):
    start(cluster, args={"ballast": BALLAST}, copies=2)
    cluster.wait_status(lambda status: status["snapshot"], "a snapshot of a later step than 0", timeout=120)
    assert export(cluster, "--join", cluster.addresses())[0] > 0
    assert export(cluster, *dirs(*cluster.hosts))[0] > 0
    stop_and_check(cluster)


def test_a_killed_job_says_that_its_snapshot_lacks_committed_steps(cluster):
    start(cluster, args={"ballast": BALLAST})
    cluster.wait_status(lambda status: status["committed"] > status["snapshot"] + 3, "a log past the snapshot")
    kill(*cluster.coordinators, *cluster.hosts)
    step, _, said = export(cluster, *dirs(*cluster.hosts))
    assert step < chronicle.newest_receipt(cluster) and "but only as a log" in said


@pytest.mark.parametrize("copies", [1, 2])
def test_slices_are_gathered_from_many_disks_and_a_missing_one_is_named(cluster, copies):
    start(cluster, args={"ballast": BALLAST}, copies=copies, min_workers=6, patience=60)
    stop_and_check(cluster)
    assert export(cluster, *dirs(*cluster.hosts))[0] == chronicle.newest_receipt(cluster)

    whole = (cluster.dir / "state.safetensors").read_bytes()
    result = cluster.command("export", "--out", cluster.dir / "state.safetensors", *dirs(cluster.hosts[0]))
    # The founder's snapshot 0 may be whole on that one disk, and must then not pass for the last.
    assert "no sound copy of slice" in result.stderr
    if result.returncode == 0:
        assert "but only as a log" in result.stderr
        assert export(cluster, *dirs(cluster.hosts[0]))[0] < chronicle.newest_receipt(cluster)
    else:
        assert result.returncode == 1
        assert (cluster.dir / "state.safetensors").read_bytes() == whole


def test_a_store_is_enough(cluster):
    start(cluster, args={"ballast": BALLAST}, store=cluster.store())
    stop_and_check(cluster)
    kill(*cluster.coordinators)
    for process in cluster.coordinators + cluster.hosts:
        shutil.rmtree(process.dir)
    step, cursor, said = export(cluster, "--store", cluster.store())
    last = max(cluster.events("receipt"), key=lambda receipt: receipt.step)
    assert (step, [cursor["next"], cursor["owed"]]) == (last.step, last.cursor)
    assert "warning" not in said


@pytest.mark.parametrize(
    ("source", "why"),
    [("--dir", "no host has run in"), ("--store", "is unavailable"), ("--store", "no snapshot was found")],
)
def test_nothing_to_export_is_an_error_and_writes_no_file(cluster, source, why):
    if "snapshot" in why:
        cluster.coordinator(store=cluster.store())
        cluster.leader()
    place = cluster.store() if source == "--store" else cluster.dir
    result = cluster.command("export", "--out", cluster.dir / "state.safetensors", source, place)
    assert result.returncode == 1 and why in result.stderr
    assert not (cluster.dir / "state.safetensors").exists()


def count_and_linger():
    state = {"count": np.zeros(1000)}

    def apply(update):
        state["count"] += 1
        # The step is committed by now, and its snapshot begins only when this returns.
        if update.step == 3:
            log("lingering")
            await_flag("end")

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps(until=3):
            await_flag("go")
            step.commit()


def test_a_job_that_has_ended_without_its_last_snapshot_is_not_exported_until_it_is_run_again(cluster):
    cluster.coordinator(max_workers=1)
    member = cluster.host(count_and_linger)
    cluster.wait_members(1)
    spare = cluster.host(count_and_linger)
    cluster.wait_status(lambda status: status["learners"] and status["copies"] == 2, "a spare with copies")
    cluster.flag("go")
    cluster.wait_events("lingering")
    spare.pause()
    cluster.flag("end")
    cluster.finish(member, timeout=120)

    refused = cluster.command("export", "--out", cluster.dir / "state.safetensors", *dirs(member))
    assert refused.returncode == 1 and "has ended at step 3" in refused.stderr, refused.stderr
    assert not (cluster.dir / "state.safetensors").exists()
    older = cluster.command("export", "--out", cluster.dir / "older.safetensors", "--allow-older", *dirs(member))
    assert older.returncode == 0 and "but only as a log" in older.stderr

    spare.kill()
    member.start()
    spare.start()
    cluster.finish(member, spare)
    last = cluster.command("export", "--out", cluster.dir / "state.safetensors", *dirs(member, spare))
    assert last.returncode == 0 and "exported step 3" in last.stderr


def count_and_break(breaks, changed=None):
    """With `breaks`, it leaves its loop with a changed state, so the last step gets no snapshot."""
    state = {"count": np.zeros(1 << 20)}

    def apply(update):
        state["count"] += 1

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps(until=None if breaks else 3):
            step.commit()
            if breaks and step.number == 3:
                state["count"][slice(None) if changed == "every element" else 12345] = -1
                break


@pytest.mark.parametrize("coordinator", ["of its own", "embedded"])
@pytest.mark.parametrize("changed", ["one element", "every element"])
def test_a_store_does_not_export_an_older_step_of_a_job_that_has_ended(cluster, coordinator, changed):
    """The worker itself sees that every element has changed. One is found only by the snapshot's hash."""
    store, out = cluster.store(), cluster.dir / "state.safetensors"
    sources, flags = [("--store", store)], {"store": store}
    if coordinator == "of its own":
        cluster.coordinator(**flags)
        sources, flags = [*sources, ("--join", cluster.addresses())], {}
    first = cluster.host(count_and_break, 1, {"breaks": True, "changed": changed}, **flags)
    cluster.finish(first)
    for source in sources:
        refused = cluster.command("export", "--out", out, *source)
        assert refused.returncode == 1 and "at step 3" in refused.stderr, refused.stderr
    older = cluster.command("export", "--out", out, "--store", store, "--allow-older")
    assert older.returncode == 0 and "but only as a log" in older.stderr

    cluster.finish(cluster.host(count_and_break, 1, {"breaks": False}, dir=first.dir, **flags))
    for source in sources:
        last = cluster.command("export", "--out", out, *source)
        assert last.returncode == 0 and "exported step 3" in last.stderr, last.stderr


def break_when_told(has_ended=False):
    state = {"count": np.zeros(1000)}

    def apply(update):
        state["count"] += 1

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps(until=3 if has_ended else None):
            if step.commit() and step.number == 3:
                log("lingering")
                await_flag("end")
                state["count"][:] = -1
                break


@pytest.mark.parametrize("is_store_back_in_time", [False, True])
def test_a_run_does_not_succeed_unless_its_store_knows_that_the_job_has_ended(cluster, is_store_back_in_time):
    """A store that takes no writes at the end is the same as that of a killed job, whose export must succeed."""
    store, out = cluster.s3(), cluster.dir / "state.safetensors"
    with StoreProxy(cluster) as proxy:
        host = cluster.host(break_when_told, store=store)
        cluster.wait_events("lingering")
        proxy.fault = lambda method, _: (503, "SlowDown") if method == "PUT" else None
        cluster.flag("end")
        if is_store_back_in_time:
            wait_until(lambda: "the members have left their loops" in host.output(), "the job to end")
            proxy.fault = lambda *_: None
        code = host.wait()
        proxy.fault = lambda *_: None
        if not is_store_back_in_time:
            assert code == 1 and "nor a record of the end" in host.output(), host.output()
            code = cluster.host(break_when_told, store=store, dir=host.dir, args={"has_ended": True}).wait()
        result = cluster.command("export", "--out", out, "--store", store)
    assert code == 0 and (result.returncode == 1 or "exported step 3" in result.stderr), result.stderr
