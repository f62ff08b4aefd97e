"""Nothing is released until its replacement is as safe. The simulator's scripts have the cases that wait for timers."""

import time

from chronicle import kill, restart, start, step_on, stop_and_check, train
from harness import wait_until
from harness.obstacles import frozen_thread
from scenario import advance, assert_waits_for, largest_file_in, lose, release, start_host

# A snapshot of several slices, and a log that brings no further one by itself.
ARGS = {"size": 1000, "ballast": 40 << 20}


def black_out(cluster, lost) -> None:
    """The job must go on by itself, although these hosts come back with empty disks."""
    everything = cluster.coordinators + cluster.hosts
    kill(*everything)
    lose(*lost)
    restart(*everything)
    step_on(cluster)


def test_spares_keep_copies_so_a_blackout_may_lose_the_only_members_disk(cluster):
    start(cluster, 1, 1, ARGS, max_workers=1, patience=60)
    for _ in range(2):
        cluster.host(train, 1, ARGS)
    cluster.wait_status(lambda status: status["copies"] == 3, "three copies")
    step_on(cluster, 20)
    black_out(cluster, cluster.hosts[:1])
    stop_and_check(cluster)


def test_disks_that_stall_once_are_waited_for_and_keep_their_copies(cluster):
    args = {"size": 1000}
    start(cluster, 3, 1, args, patience=60)
    quick, *late = cluster.hosts
    with frozen_thread(late[0].pid, "instep-log"), frozen_thread(late[1].pid, "instep-log"):
        assert_waits_for(cluster, "^the disk of ")
        # Longer than it takes a write to count as late.
        time.sleep(1.5)
    step_on(cluster, 20)
    black_out(cluster, [quick])
    stop_and_check(cluster)


def test_no_step_has_a_receipt_that_went_to_a_share_which_was_mounted_again(cluster):
    """The URL names a link in each process's working directory, and one host's link is turned to another folder."""
    usual, odd, share, other = (cluster.dir / name for name in ("usual", "odd", "share", "other"))
    for folder in usual, odd, share, other / "data":
        folder.mkdir(parents=True)
    for folder in usual, odd:
        (folder / "store").symlink_to(share)
    coordinator = cluster.coordinator(store="file:///proc/self/cwd/store", cwd=usual, patience=60)
    hosts = [start_host(cluster, cwd=cwd) for cwd in (usual, odd)]
    # A put that is under way would fail as the link turns, and the host would then be left out before it wrote there.
    advance(cluster, hosts, 5)
    cluster.wait_status(lambda status: not status["snapshotting"], "the puts to end")

    (odd / "next").symlink_to(other)
    (odd / "next").rename(odd / "store")
    release(cluster, hosts)
    wait_until(lambda: any((other / "data").iterdir()), "a put to the other folder")
    step_on(cluster, 2)
    kill(*hosts)
    assert f"{hosts[1].name} can't use the store: what it writes doesn't appear" in coordinator.output()
    fresh = start_host(cluster, cwd=usual)
    step_on(cluster, host=fresh.name)
    stop_and_check(cluster, fresh)


def test_an_object_whose_reads_end_in_errors_is_reported_and_replaced(cluster):
    args = {"size": 10, "ballast": 1 << 20, "compute_s": 0.1}
    start(cluster, 1, 1, args, store=cluster.store(), patience=60)
    snapshot = cluster.status()["snapshot"]
    largest = largest_file_in(cluster.dir / "store/data")
    # A folder is listed and opened like a file, and every read of it is an error, as with a bad sector.
    (cluster.dir / "bad").symlink_to(cluster.dir)
    (cluster.dir / "bad").rename(largest)

    status = cluster.wait_status(lambda status: not status["stored"], "the leader to notice")
    assert status["survives"].startswith("AT RISK") and "can't be read" in status["survives"]
    cluster.wait_status(lambda status: status["snapshot"] > snapshot and status["stored"], "the repair", 30)
    assert "are unreadable in the store" in cluster.coordinators[0].output()
    kill(*cluster.hosts)
    fresh = cluster.host(train, 1, args)
    step_on(cluster, host=fresh.name)
    stop_and_check(cluster, fresh)
