"""Hosts and control machines that come back with old, empty, torn or corrupt disks."""

import os
import random
import shutil
import signal
import subprocess
import time

import pytest

from chronicle import kill, newest_receipt, restart, start, step_on, stop_and_check, train
from harness import wait_until
from harness.obstacles import frozen_thread
from scenario import assert_waits_for, give_up_hosts

DAMAGE = ["old", "empty", "torn", "corrupt"]
HOST_DAMAGE = [*DAMAGE, "corrupt-but-its-record"]
ARGS = {"size": 5000, "ballast": 2 << 20}


def back_up(cluster, *processes) -> None:
    """Copies their disks as a power loss would leave them, and lets the job leave those copies behind."""
    for process in processes:
        process.pause()
    for process in processes:
        if process.dir.exists():
            shutil.copytree(process.dir, f"{process.dir}.old")
    for process in processes:
        process.resume()
    step_on(cluster, 30)


def spoil(process, damage: str) -> None:
    draw = random.Random(process.name)
    if damage in ("old", "empty"):
        shutil.rmtree(process.dir)
    if damage == "old":
        shutil.copytree(f"{process.dir}.old", process.dir)
    for path in sorted(path for path in process.dir.rglob("*") if path.is_file() and damage not in ("old", "empty")):
        is_record = path.name.startswith("record-")
        if is_record and damage == "corrupt-but-its-record":
            continue
        data = bytearray(path.read_bytes())
        used = len(data.rstrip(b"\0"))
        if damage == "torn":
            del data[used * 2 // 3 :]
        for _ in range(40 if damage != "torn" and used else 0):
            data[draw.randrange(used)] ^= 0x10
        # Each copy of a commit record begins a page. Chance alone would now and then spare one.
        for page in range(0, used, 4096) if is_record and damage == "corrupt" else []:
            data[page] = 0
        path.write_bytes(data)


@pytest.mark.parametrize("damage", DAMAGE)
def test_a_host_comes_back_to_a_running_job(cluster, damage):
    start(cluster, 3, 1, ARGS)
    host = cluster.hosts[0]
    back_up(cluster, host)
    host.kill()
    spoil(host, damage)
    host.start()
    step_on(cluster, host=host.name)

    # It has caught up in earnest if the job can then be rebuilt from its disk alone.
    cluster.wait_status(lambda status: len(status["members"]) == status["copies"] == 3, "three copies")
    kill(*cluster.coordinators, *cluster.hosts)
    restart(*cluster.coordinators, host)
    give_up_hosts(cluster, needed=1, last=3)
    step_on(cluster)
    stop_and_check(cluster, host)


@pytest.mark.parametrize(("damage", "hosts"), [*((damage, 3) for damage in HOST_DAMAGE), ("empty", 5)])
def test_after_a_blackout_all_copies_but_one_are_bad_and_come_back_first(cluster, damage, hosts):
    start(cluster, hosts, 1, ARGS, patience=60)
    back_up(cluster, *cluster.hosts[:2])
    cluster.wait_status(lambda status: status["copies"] == 3, "three copies")
    kill(*cluster.coordinators, *cluster.hosts)
    for host in cluster.hosts[:2]:
        spoil(host, damage)
    restart(*cluster.coordinators, *cluster.hosts[:2])
    time.sleep(4)
    restart(*cluster.hosts[2:])
    if damage in ("empty", "corrupt") and hosts == 3:
        # One disk of three is no quorum, although it has a copy of everything. The others have no commit record.
        give_up_hosts(cluster, needed=1, last=3)
    step_on(cluster, members=hosts)
    stop_and_check(cluster)


@pytest.mark.parametrize("hosts", ["running", "killed"])
@pytest.mark.parametrize("damage", DAMAGE)
def test_the_coordinator_comes_back(cluster, damage, hosts):
    start(cluster, 3, 1, ARGS, copies=2)
    back_up(cluster, *cluster.coordinators)
    victims = cluster.coordinators + cluster.hosts * (hosts == "killed")
    kill(*victims)
    spoil(cluster.coordinators[0], damage)
    restart(*victims)
    step_on(cluster, members=3)
    stop_and_check(cluster)


@pytest.mark.parametrize("coordinators", ["running", "killed"])
@pytest.mark.parametrize("damage", ["old", "empty"])
def test_all_of_etcd_comes_back(cluster, damage, coordinators):
    etcd = cluster.etcd()
    cluster.coordinator(etcd=etcd)
    cluster.coordinator(etcd=etcd)
    start(cluster, 3, 1, ARGS)
    back_up(cluster, *cluster.etcd_members)
    victims = cluster.etcd_members + (cluster.coordinators + cluster.hosts) * (coordinators == "killed")
    kill(*victims)
    for member in cluster.etcd_members:
        spoil(member, damage)
    restart(*victims)
    step_on(cluster, members=3)
    stop_and_check(cluster)


@pytest.mark.parametrize("min_workers", [1, 2])
@pytest.mark.parametrize("damage", ["old", "empty"])
def test_a_bad_ledger_first_meets_a_host_that_left_long_ago(cluster, damage, min_workers):
    start(cluster, 3, 1, ARGS, min_workers=min_workers, patience=60)
    back_up(cluster, *cluster.coordinators)
    cluster.hosts[0].kill()
    step_on(cluster, 30)
    kill(*cluster.coordinators, *cluster.hosts)
    spoil(cluster.coordinators[0], damage)
    restart(*cluster.coordinators, cluster.hosts[0])
    time.sleep(5)
    restart(*cluster.hosts[1:])
    step_on(cluster, members=3)
    stop_and_check(cluster)


@pytest.mark.parametrize("damage", ["old", "empty"])
@pytest.mark.parametrize("dropped", ["killed", "paused"])
def test_a_bad_ledger_first_meets_most_hosts_but_not_those_that_carried_on(cluster, damage, dropped):
    start(cluster, 5, 1, ARGS)
    coordinator, most, last = cluster.coordinators[0], cluster.hosts[:3], cluster.hosts[3:]
    back_up(cluster, coordinator)
    cluster.wait_status(lambda status: len(status["members"]) == 5, "five members")
    for host in most:
        host.kill() if dropped == "killed" else host.pause()
    step_on(cluster, 30)
    kill(coordinator, *last)
    spoil(coordinator, damage)
    restart(coordinator)
    for host in most:
        host.start() if dropped == "killed" else host.resume()
    time.sleep(5)
    restart(*last)
    step_on(cluster, members=5)
    stop_and_check(cluster)


@pytest.mark.parametrize("back", [3, 2, 1])
def test_an_empty_ledger_needs_all_the_last_members_or_an_operators_word(cluster, back):
    start(cluster, 3, 1, ARGS, patience=60)
    coordinator = cluster.coordinators[0]
    kill(coordinator, *cluster.hosts)
    spoil(coordinator, "empty")
    restart(coordinator, *cluster.hosts[:back])
    if back < 3:
        why = f"{3 - back} more of the last 3 hosts"
        assert_waits_for(cluster, why)
        # Longer than any grace after which a leader goes on by itself.
        time.sleep(6)
        status = cluster.wait_status(lambda status: True, "the same")
        assert why in status["waiting_for"] and status["recovering"] and not status["data_lost"]
        give_up_hosts(cluster, needed=3 - back, last=3)
    step_on(cluster)
    stop_and_check(cluster, *cluster.hosts[:back])


def test_an_operators_word_costs_the_survivors_none_of_their_state(cluster):
    start(cluster, 3, 1, ARGS, copies=1, patience=60)
    coordinator = cluster.coordinators[0]
    step_on(cluster, 10, members=3)
    kill(coordinator, cluster.hosts[0])
    spoil(coordinator, "empty")
    coordinator.start()
    give_up_hosts(cluster, needed=1, last=3)
    # Part of the log went with that host, so only the survivors' memory has the newest step.
    step_on(cluster)
    stop_and_check(cluster, *cluster.hosts[1:])


def test_an_empty_ledger_starts_no_new_job_over_a_store_that_has_one(cluster):
    start(cluster, 1, 2, ARGS, store=cluster.store(), takeover_wait=1)
    kill(*cluster.coordinators, *cluster.hosts)
    spoil(cluster.coordinators[0], "empty")
    restart(*cluster.coordinators)
    fresh = cluster.host(train, 1, ARGS)
    step_on(cluster)
    stop_and_check(cluster, fresh)


def test_a_disk_of_another_job_is_turned_away_and_left_as_it_is(cluster):
    other = cluster.host(train, 1, {"until": 3})
    cluster.finish(other)
    held = {path: path.read_bytes() for path in other.dir.glob("pieces/*")}
    cluster.coordinator()
    step_on(cluster, host=cluster.host(train).name)
    stranger = cluster.host(train, dir=other.dir)
    assert stranger.wait() == 1 and "another job" in stranger.output()
    assert held.items() <= {path: path.read_bytes() for path in other.dir.glob("pieces/*")}.items()


@pytest.mark.parametrize("coordinator", ["running", "killed"])
@pytest.mark.parametrize("damage", HOST_DAMAGE)
def test_with_every_copy_bad_data_lost_says_what_is_missing_until_a_disk_is_back(cluster, damage, coordinator):
    start(cluster, 2, 1, ARGS, patience=60)
    back_up(cluster, *cluster.hosts)
    victims = cluster.hosts + cluster.coordinators * (coordinator == "killed")
    cluster.wait_status(lambda status: status["copies"] == 2, "two copies")
    kill(*victims)
    shutil.copytree(cluster.hosts[0].dir, cluster.dir / "rescued")
    spoil(cluster.hosts[0], damage)
    restart(*victims[2:])
    if coordinator == "killed":
        # A starting leader looks for the pieces only once both hosts have answered.
        spoil(cluster.hosts[1], damage)
        cluster.host(train, 1, ARGS | {"timeout": 8}, dir=cluster.hosts[1].dir)
    lost = cluster.host(train, 1, ARGS | {"timeout": 8}, dir=cluster.hosts[0].dir)
    assert lost.wait() == 1
    error = cluster.events("error")[0]
    assert error.kind == "DataLost" and "step" in error.message and "instep recover" in error.message
    assert not cluster.events("offered", host=lost.name)

    rescued = cluster.host(train, 1, ARGS, dir=cluster.dir / "rescued")
    if damage in ("empty", "corrupt") and coordinator == "killed":
        give_up_hosts(cluster, needed=1, last=2)
        # The operator has given the other disk up, so this one must be enough.
        step_on(cluster)
    # A commit needs a second disk. This one has none of the data.
    empty = cluster.host(train, 1, ARGS)
    step_on(cluster, members=2)
    stop_and_check(cluster, rescued, empty)


def test_a_step_that_only_a_dying_host_saved_does_not_hold_up_the_other_disk(cluster):
    start(cluster, 2, 1, ARGS, patience=60)
    first, second = cluster.hosts
    cluster.wait_status(lambda status: status["copies"] == 2, "two copies")
    with frozen_thread(first.pid, "instep-log"):
        assert_waits_for(cluster, f"^the disk of {first.name}$")
        # Both die, but the leader learns of the first a moment sooner.
        for host, number in (second, signal.SIGSTOP), (first, signal.SIGKILL):
            os.kill(host.pid, number)
    time.sleep(0.2)
    kill(first, second)
    spoil(second, "empty")
    # A commit needs a second disk. This one has none of the data.
    restart(first, second)
    step_on(cluster, members=2)
    stop_and_check(cluster)


@pytest.mark.parametrize("damage", ["old", "empty"])
def test_accept_data_loss_goes_back_to_the_newest_step_that_can_be_rebuilt(cluster, damage):
    start(cluster, 2, 1, ARGS)
    backed_up = newest_receipt(cluster)
    back_up(cluster, *cluster.hosts)
    everything = cluster.coordinators + cluster.hosts
    kill(*everything)
    for host in cluster.hosts:
        spoil(host, damage)
    restart(*everything)
    cluster.wait_status(lambda status: status["data_lost"], "the loss to be found")

    reached, offers, coordinator = newest_receipt(cluster), len(cluster.events("offered")), cluster.coordinators[0]
    cluster.operate("recover", "--accept-data-loss")
    first = cluster.wait_events("offered", offers + 1)[offers]
    assert backed_up < first.step < reached if damage == "old" else first.step == 1
    assert f"going on after step {first.step - 1}" in coordinator.output()

    # The steps that were given up are no part of the job, and stay so after a blackout.
    cluster.forget(lambda event: event.time < first.time and getattr(event, "step", 0) >= first.step)
    step_on(cluster)
    kill(*everything)
    restart(*everything)
    step_on(cluster, 40)
    stop_and_check(cluster)


def test_accept_data_loss_gives_up_nothing_that_can_be_rebuilt(cluster):
    start(cluster, 3, 1, ARGS, copies=2)
    kill(*cluster.coordinators, *cluster.hosts)
    restart(*cluster.coordinators, *cluster.hosts)
    cluster.operate("recover", "--accept-data-loss")
    step_on(cluster)
    stop_and_check(cluster)


def preloading(cluster, source: str) -> dict[str, str]:
    library = cluster.dir / "preloaded.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=source, text=True, check=True)
    return {"LD_PRELOAD": str(library)}


NO_LOCKS_ON_FILES = r"""
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int flock(int file, int operation) {
    struct stat found;
    if (fstat(file, &found) == 0 && S_ISDIR(found.st_mode)) return syscall(SYS_flock, file, operation);
    errno = ENOLCK;
    return -1;
}
"""


@pytest.mark.skipif(shutil.which("cc") is None, reason="the share is a library that needs a C compiler")
def test_a_host_on_a_share_without_a_lock_service_says_so_and_exits(cluster):
    cluster.coordinator()
    host = cluster.host(["true"], env=preloading(cluster, NO_LOCKS_ON_FILES))
    assert host.wait() == 1 and "error: cannot lock" in host.output()


FAILING_SYNCS = r"""
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_unless_failing(long call, int file) {
    if (access(getenv("FAILS_WHILE"), F_OK) != 0) return syscall(call, file);
    errno = EIO;
    return -1;
}

int fsync(int file) { return sync_unless_failing(SYS_fsync, file); }
int fdatasync(int file) { return sync_unless_failing(SYS_fdatasync, file); }
"""


@pytest.mark.skipif(shutil.which("cc") is None, reason="the disk is a library that needs a C compiler")
def test_a_host_that_starts_while_every_sync_fails_waits_for_its_disk(cluster):
    start(cluster, 1, 1, ARGS)
    kill(first := cluster.hosts.pop())
    (failing := cluster.dir / "failing").touch()
    env = preloading(cluster, FAILING_SYNCS) | {"FAILS_WHILE": str(failing)}
    cluster.hosts.append(host := cluster.spawn("again", first.command, env))
    wait_until(lambda: "Input/output error" in host.output(), "the disk's error")
    before = cluster.wait_status(lambda status: not host.running or status["members"], "the host")["committed"]
    time.sleep(2)
    assert host.running and cluster.status()["committed"] == before
    failing.unlink()
    step_on(cluster)
    stop_and_check(cluster)
