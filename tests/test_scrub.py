"""The scrub finds what a store has lost, the job repairs it, and what is no longer needed is deleted."""

import pytest

from chronicle import kill
from harness import wait_until
from scenario import (
    advance,
    assert_goes_on,
    assert_resumes_from_the_store_alone,
    assert_waits_for,
    files_in,
    hold,
    largest_file_in,
    newest,
    start_hosts,
    warm_up,
)
from step_cost import Cost, Meter

# So small a log brings no snapshot for a minute, so any that comes is a repair.
RARE_SNAPSHOTS = {"compute_s": 0.3, "size": 10, "ballast": 4 << 20}
QUICK = RARE_SNAPSHOTS | {"compute_s": 0}


def start_job(cluster, kind: str):
    """Returns the store's URL, and the directory that has its files."""
    url, files = (cluster.s3(), "s3/bucket/job") if kind == "s3" else (cluster.store(), "store")
    cluster.coordinator(store=url)
    warm_up(cluster, start_hosts(cluster, 2, args=RARE_SNAPSHOTS), 3)
    return url, cluster.dir / files


def flip_a_bit(path) -> None:
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)


def delete_a_slice_of_the_snapshot(store) -> None:
    largest_file_in(store / "data").unlink()


def flip_a_bit_of_the_snapshot(store) -> None:
    flip_a_bit(largest_file_in(store / "data"))


def delete_a_step(store) -> None:
    for path in (store / "data").glob("*-s2-*"):
        path.unlink()


def delete_every_object(store) -> None:
    for path in files_in(store / "data"):
        path.unlink(missing_ok=True)


def delete_every_file(store) -> None:
    for path in files_in(store):
        path.unlink(missing_ok=True)


@pytest.mark.parametrize(
    ("kind", "damage"),
    [
        ("directory", delete_a_slice_of_the_snapshot),
        ("directory", delete_a_step),
        ("directory", flip_a_bit_of_the_snapshot),
        ("directory", delete_every_object),
        ("directory", delete_every_file),
        ("s3", flip_a_bit_of_the_snapshot),
        ("s3", delete_every_file),
    ],
)
def test_lost_or_damaged_objects_are_noticed_and_replaced(cluster, kind, damage):
    url, store = start_job(cluster, kind)
    snapshot = cluster.status()["snapshot"]
    damage(store)
    wait_until(lambda: "a new snapshot will replace" in cluster.coordinators[0].output(), "the leader to notice", 10)
    repaired = cluster.wait_status(lambda status: status["snapshot"] > snapshot and status["stored"], "the repair", 10)
    assert "loss of every host" in repaired["survives"]
    assert_resumes_from_the_store_alone(cluster, url, QUICK)


def test_a_lost_fence_is_put_back(cluster):
    url, store = start_job(cluster, "directory")
    fence = store / f"records/{1:020}"
    intact = fence.read_bytes()
    fence.unlink()
    wait_until(lambda: fence.exists() and fence.read_bytes() == intact, "the fence", 10)
    assert_resumes_from_the_store_alone(cluster, url, QUICK)


def test_a_damaged_fence_is_followed_by_a_new_one(cluster):
    url, store = start_job(cluster, "directory")
    term = cluster.status()["term"]
    flip_a_bit(store / f"records/{1:020}")
    cluster.wait_status(lambda status: status["term"] > term and not status["recovering"], "a new term", 10)
    assert_goes_on(cluster)
    assert_resumes_from_the_store_alone(cluster, url, QUICK)


@pytest.mark.parametrize("leader", ["runs on", "restarts"])
def test_a_store_that_looks_unmounted_is_filled_again_only_by_command(cluster, leader):
    url, store = start_job(cluster, "directory")
    (coordinator,) = cluster.coordinators
    store.rename(cluster.dir / "lost")
    store.mkdir()
    if leader == "restarts":
        kill(coordinator)
        coordinator.start()
    assert_waits_for(cluster, "`instep store .*--accept-data-loss`")
    assert not files_in(store)

    cluster.operate("store", url, "--accept-data-loss")
    assert_goes_on(cluster)
    assert_resumes_from_the_store_alone(cluster, url, QUICK)


@pytest.mark.timeout(1800)  # The meter ends it if steps stop or cost too much.
@pytest.mark.parametrize("kind", ["directory", "s3"])
def test_the_store_does_not_grow_with_the_number_of_steps(cluster, kind):
    meter = Meter(cluster)
    url, files = (cluster.s3(), "s3/bucket/job") if kind == "s3" else (cluster.store(), "store")
    cluster.coordinator(store=url)
    hosts = start_hosts(cluster, 2, args={"compute_s": 0})
    records, objects = cluster.dir / files / "records", cluster.dir / files / "data"

    def is_level() -> bool:
        # There is an object for each step since the snapshot, and a few for the snapshot and the step before it.
        status = cluster.status()
        logged = status["committed"] - status["snapshot"]
        return len(files_in(records)) <= 16 and len(files_in(objects)) <= logged + 4 and logged < 600

    advance(cluster, hosts, 1)
    for _ in range(3):
        goal = newest(cluster) + 600
        hold(cluster, hosts, goal)
        meter.run_until(goal, Cost(processor_ms=70, idle_ms=20, syncs=10 if kind == "s3" else 18))
        advance(cluster, hosts, 1)
        wait_until(is_level, "the store to hold only what is needed", 10)
    assert_resumes_from_the_store_alone(cluster, url)
