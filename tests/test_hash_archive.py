"""Without a store, every host keeps the members' hashes of the states that lost hosts may have been left with."""

import shutil

from chronicle import kill, newest_receipt, step_on, stop_and_check, train
from harness import wait_until

ARGS = {"compute_s": 0}
ENTRY_BYTES = 32
HASHES_IN_A_SNAPSHOT = 256


def archived_on(host) -> set[bytes]:
    path = host.dir / "pieces" / "hashes"
    data = path.read_bytes() if path.exists() else b""
    return {data[start : start + ENTRY_BYTES] for start in range(0, len(data) - ENTRY_BYTES + 1, ENTRY_BYTES)}


def test_a_new_host_gets_the_hashes_that_only_the_disks_of_others_still_have(cluster):
    coordinator = cluster.coordinator(copies=2)
    hosts = [cluster.host(train, 1, ARGS) for _ in range(2)]
    step_on(cluster, members=2)
    # Each takeover adds the hashes of the last steps.
    while len(archived_on(hosts[0])) <= HASHES_IN_A_SNAPSHOT:
        assert newest_receipt(cluster) < 10_000, "the hosts archive no hashes"
        kill(coordinator)
        coordinator.start()
        step_on(cluster, 50, members=2)

    kill(coordinator, *hosts)
    archived = archived_on(hosts[0])
    shutil.rmtree(coordinator.dir)
    for process in [*hosts, coordinator]:
        process.start()
    step_on(cluster, members=2)
    new = cluster.host(train, 1, ARGS)
    wait_until(lambda: archived <= archived_on(new), "the new host to have every hash")
    step_on(cluster, members=3)
    stop_and_check(cluster, *hosts, new)
