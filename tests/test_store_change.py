"""`instep store` moves a job between stores with no step lost, and a store that was left never passes for the job."""

import contextlib
import ctypes
import shutil
import time
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import load_file

import instep
from chronicle import kill, restart
from harness import INSTEP, await_flag, log, wait_until
from scenario import (
    advance,
    assert_goes_on,
    assert_resumes_from_the_store_alone,
    assert_waits_for,
    events_of,
    files_in,
    forget_history,
    release,
    start_alone,
    start_host,
    start_hosts,
    warm_up,
)


def stores(cluster, *kinds: str) -> list[str | None]:
    """A URL for each kind. Any but `none` and `s3` names a directory."""
    urls = {kind: (cluster.dir / kind).as_uri() for kind in kinds} | {"none": None}
    if "s3" in kinds:
        urls["s3"] = cluster.s3()
    return [urls[kind] for kind in kinds]


def change_store(cluster, url: str | None, *flags) -> None:
    generation = cluster.wait_status(lambda status: status["leading"], "a leader")["generation"]
    cluster.operate("store", url or "--none", *flags)
    status = cluster.status()
    assert (status["store"], status["generation"]) == (url, generation + 1)


@pytest.mark.parametrize("route", ["none first", "first s3", "s3 none", "first second first", "first none first"])
def test_a_running_job_changes_its_store(cluster, route):
    urls = stores(cluster, *route.split())
    cluster.coordinator(store=urls[0])
    hosts = start_hosts(cluster, 3)
    all_joined = advance(cluster, hosts, 20)
    release(cluster, hosts)
    for url in urls[1:]:
        change_store(cluster, url)
        if url != urls[-1]:
            assert_goes_on(cluster)
    assert all(event.step <= all_joined for event in cluster.events("applied", replayed=True)), "a worker reloaded"

    # The new place must have everything as soon as the command has returned.
    kill(*cluster.coordinators, *hosts)
    for left in {"first", "second", "s3"} - {route.split()[-1]}:
        shutil.rmtree(cluster.dir / left, ignore_errors=True)
    if urls[-1]:
        assert_resumes_from_the_store_alone(cluster, urls[-1])
    else:
        cluster.coordinator(listen=cluster.coordinators[0].address)
        restart(*hosts)
        assert_goes_on(cluster)


def never_joins():
    time.sleep(3600)


def test_hosts_with_empty_disks_copy_the_store_before_it_is_left(cluster):
    (old,) = stores(cluster, "old")
    cluster.coordinator(store=old)
    hosts = start_hosts(cluster, 2)
    advance(cluster, hosts, 20)
    kill(*hosts)
    idle = [cluster.host(never_joins) for _ in range(2)]

    def has_left() -> bool:
        # With no members there is no snapshot in the new place, so the command doesn't say that it is done.
        assert cluster.attempt("store", "--none", "--timeout", 4).returncode == 1
        return cluster.status()["store"] is None

    wait_until(has_left, "the store to be left")
    shutil.rmtree(cluster.dir / "old")
    kill(*idle)
    assert_goes_on(cluster, hosts=[start_host(cluster, dir=idle[0].dir)])
    assert "no store" in cluster.operate("store", "--none")


def count_to_five(awaits_flag=False):
    if awaits_flag:
        await_flag("join")
    state = {"w": np.zeros(1)}
    with instep.join(state, lambda update: state.update(w=state["w"] + update["w"]), batch=1) as job:
        for step in job.steps(until=5):
            step.submit("w", np.ones(1))
            step.advance()


def assert_exports_five(cluster, *source) -> None:
    result = cluster.command("export", *source, "--out", cluster.dir / "state")
    assert result.returncode == 0, result.stderr
    assert load_file(cluster.dir / "state")["w"] == 5


def begin_change(cluster, url: str | None, *target):
    """Returns once the command has said that it waits."""
    command = cluster.spawn("operator", [INSTEP, "store", url or "--none", *map(str, target)])
    wait_until(lambda: "waiting for" in command.output(), "the command to wait")
    return command


def test_the_command_succeeds_although_a_finished_job_on_one_machine_exits_before_it_asks_again(cluster):
    (new,) = stores(cluster, "new")
    first = cluster.host(count_to_five)
    cluster.finish(first)
    command = begin_change(cluster, new, "--dir", first.dir, *cluster.connection_flags)
    second = cluster.host(count_to_five, args={"awaits_flag": True}, dir=first.dir)
    wait_until(lambda: "running members" in command.output(), "the job to move")
    command.pause()
    cluster.flag("join")
    cluster.finish(second)
    command.resume()
    cluster.finish(command, timeout=30)
    assert_exports_five(cluster, "--store", new)


def test_a_store_that_was_left_sends_a_coordinator_to_the_new_one(cluster):
    old, new = stores(cluster, "old", "new")
    coordinator = cluster.coordinator(store=old)
    hosts = start_hosts(cluster, 2)
    warm_up(cluster, hosts)
    change_store(cluster, new)
    advance(cluster, hosts, 10)
    kill(coordinator, *hosts)

    cluster.coordinator(store=old, takeover_wait=1)
    host = start_host(cluster)
    assert_waits_for(cluster, f"Start it with --store {new}")
    assert not events_of(cluster, "offered", [host])
    assert_resumes_from_the_store_alone(cluster, new)


@pytest.mark.parametrize("leader", ["runs on", "restarts"])
@pytest.mark.parametrize("target", ["new", "none"])
def test_a_store_that_cannot_be_reached_is_left_only_with_the_flag(cluster, target, leader):
    old, new = stores(cluster, "s3", target)
    coordinator = cluster.coordinator(store=old)
    warm_up(cluster, start_hosts(cluster, 3))
    cluster.s3_server.kill()
    if leader == "restarts":
        coordinator.kill()
        coordinator.start()
    assert_waits_for(cluster, "the store")

    refused = cluster.attempt("store", new or "--none", "--timeout", 3)
    assert refused.returncode == 1 and "--accept-data-loss" in refused.stderr
    assert cluster.status()["store"] == old
    assert "Nothing has been changed" in cluster.operate("store", new or "--none", "--dry-run")
    assert cluster.status()["store"] == old

    # The workers have the state, so the checks allow no step back.
    change_store(cluster, new, "--accept-data-loss")
    assert_goes_on(cluster)
    if new:
        cluster.wait_status(lambda status: status["stored"], "the new store to have every step")
        assert_resumes_from_the_store_alone(cluster, new)


def test_a_change_to_a_store_that_cannot_be_reached_leaves_the_job_running(cluster):
    old, new = stores(cluster, "old", "s3")
    cluster.s3_server.kill()
    cluster.coordinator(store=old)
    warm_up(cluster, start_hosts(cluster, 2))
    assert cluster.attempt("store", new, "--timeout", 2).returncode == 1
    assert_goes_on(cluster)
    assert_resumes_from_the_store_alone(cluster, old)


@pytest.mark.parametrize("flags", [[], ["--accept-data-loss"]], ids=["plain", "with the flag"])
def test_a_store_of_another_job_is_refused_and_left_as_it_is(cluster, flags):
    ours, theirs = stores(cluster, "ours", "theirs")
    cluster.finish(start_alone(cluster, args={"until": 5}, store=theirs))
    forget_history(cluster)
    held = files_in(cluster.dir / "theirs")
    cluster.coordinator(store=ours)
    warm_up(cluster, start_hosts(cluster, 2))

    refused = cluster.attempt("store", theirs, "--timeout", 20, *flags)
    assert refused.returncode == 1 and "another job" in refused.stderr
    assert_goes_on(cluster)
    assert cluster.status()["store"] == ours
    assert files_in(cluster.dir / "theirs") == held


def test_a_finished_job_that_is_run_again_replaces_a_snapshot_that_its_store_has_lost(cluster):
    (store,) = stores(cluster, "store")
    first = cluster.host(count_to_five, store=store)
    cluster.finish(first)
    delete_objects(cluster)
    cluster.finish(cluster.host(count_to_five, store=store, dir=first.dir))
    assert_exports_five(cluster, "--store", store)


def test_a_finished_job_that_is_run_again_replaces_a_snapshot_that_its_store_has_damaged(cluster):
    (store,) = stores(cluster, "store")
    first = cluster.host(count_to_five, store=store)
    cluster.finish(first)
    for path in (cluster.dir / "store" / "data").iterdir():
        path.write_bytes(bytes(path.stat().st_size))
    cluster.finish(cluster.host(count_to_five, store=store, dir=first.dir))
    assert_exports_five(cluster, "--store", store)


def count_to_five_and_evaluate():
    state = {"w": np.zeros(1)}
    with instep.join(state, lambda update: state.update(w=state["w"] + update["w"]), batch=1) as job:
        for step in job.steps(until=5):
            step.submit("w", np.ones(1))
            step.advance()
        log("evaluating")
        await_flag("leave")


def test_a_snapshot_that_the_store_loses_while_the_program_evaluates_is_replaced(cluster):
    (store,) = stores(cluster, "store")
    host = cluster.host(count_to_five_and_evaluate, store=store)
    cluster.wait_events("evaluating")
    delete_objects(cluster)
    wait_until(lambda: "a new snapshot will replace them" in host.output(), "the leader to notice the loss")
    cluster.flag("leave")
    cluster.finish(host)
    assert_exports_five(cluster, "--store", store)


def overwrite(paths) -> None:
    for path in paths:
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            file.write(b"\xff" * path.stat().st_size)


def test_a_snapshot_that_is_damaged_just_before_the_program_exits_is_put_back(cluster):
    (store,) = stores(cluster, "store")
    host = cluster.host(count_to_five_and_evaluate, store=store)
    cluster.wait_events("evaluating")
    overwrite((cluster.dir / "store" / "data").iterdir())
    cluster.flag("leave")
    cluster.finish(host)
    assert_exports_five(cluster, "--store", store)


def test_a_snapshot_that_the_store_and_the_disk_have_lost_is_put_back_from_memory(cluster):
    (store,) = stores(cluster, "store")
    host = cluster.host(count_to_five_and_evaluate, store=store)
    cluster.wait_events("evaluating")
    overwrite(cluster.dir.rglob("pieces/snapshot-*"))
    delete_objects(cluster)
    cluster.flag("leave")
    cluster.finish(host)
    assert_exports_five(cluster, "--store", store)


def count_to_five_and_spoil_the_slices_in_memory():
    state = {"w": np.zeros(1)}
    with instep.join(state, lambda update: state.update(w=state["w"] + update["w"]), batch=1) as job:
        for step in job.steps(until=5):
            step.submit("w", np.ones(1))
            step.advance()
        # Slices are copied to the arena after 64 GiB for tensors. crates/worker/src/shm.rs has its layout.
        arena = next(line for line in Path("/proc/self/maps").read_text().splitlines() if "instep-arena" in line)
        start = int(arena.split("-")[0], 16)
        slices, size = start + (64 << 30), 1 << 20
        assert state["w"].tobytes() in ctypes.string_at(slices, size), "the slices are elsewhere"
        ctypes.memset(slices, 0xFF, size)
        log("evaluating")
        await_flag("leave")


def test_a_run_fails_if_its_last_snapshot_is_lost_and_its_host_cannot_put_it_back(cluster):
    """Without `--dir`, the directory that it says to keep is a temporary one."""
    program = count_to_five_and_spoil_the_slices_in_memory
    host = cluster.host(program, store=cluster.store(), dir=None, env={"TMPDIR": str(cluster.dir)})
    cluster.wait_events("evaluating")
    overwrite(cluster.dir.rglob("pieces/snapshot-*"))
    delete_objects(cluster)
    cluster.flag("leave")
    assert host.wait() == 1
    assert "keep this disk" in host.output() and "could not put it back" in host.output()
    assert list(cluster.dir.glob("instep-*/pieces/snapshot-*"))


def delete_objects(cluster) -> None:
    for path in (cluster.dir / "store" / "data").iterdir():
        # A running leader may be deleting an older snapshot.
        path.unlink(missing_ok=True)


def finish_and_lose_the_host(cluster):
    """Returns the coordinator of a job whose store has its only snapshot."""
    coordinator = cluster.coordinator(store=cluster.store())
    cluster.finish(cluster.host(count_to_five))
    cluster.wait_members(0)
    return coordinator


def test_status_does_not_vouch_for_a_store_in_which_a_learner_has_found_damage(cluster):
    coordinator = finish_and_lose_the_host(cluster)
    for path in (cluster.dir / "store" / "data").iterdir():
        path.write_bytes(bytes(path.stat().st_size))
    host = cluster.host(count_to_five)
    wait_until(lambda: "are damaged in the store" in coordinator.output(), "the leader to confirm the damage")
    host.kill()
    status = cluster.wait_status(lambda status: not status["learners"], "the learner to be gone")
    assert not status["stored"] and "every committed step" not in status["survives"]


def test_a_dry_run_does_not_say_that_an_emptied_store_has_the_data(cluster):
    finish_and_lose_the_host(cluster)
    delete_objects(cluster)
    refused = cluster.attempt("store", (cluster.dir / "new").as_uri(), "--dry-run")
    assert refused.returncode == 1 and "`instep recover`" in refused.stderr, refused.stdout


def test_a_dry_run_refuses_a_malformed_url(cluster):
    cluster.coordinator(store=cluster.store())
    for url in ["nonsense", "file:run", "ftp://127.0.0.1/run", f"{cluster.store()}#1"]:
        refused = cluster.attempt("store", url, "--dry-run")
        assert refused.returncode == 1 and "is wrong" in refused.stderr, refused.stdout
