"""A store that is damaged, rolled back, given up or not really shared never has a committed step redone."""

import shutil

import pytest

from chronicle import kill, restart
from harness import wait_until
from scenario import (
    advance,
    assert_goes_on,
    assert_says_why,
    assert_waits_for,
    await_workers,
    back_up,
    copy_at_one_moment,
    files_in,
    goes_on,
    lose,
    release,
    restore,
    start_host,
    start_hosts,
    warm_up,
    with_store,
    within,
)

# Wide enough that a step's largest object holds gradients, whatever the format.
WIDE = {"size": 3 << 13}


def restart_hosts_first(cluster, coordinator, hosts) -> None:
    restart(*hosts)
    await_workers(cluster, hosts)
    coordinator.start()


def test_a_flipped_bit_in_the_last_step_is_made_good_from_the_hosts(cluster):
    coordinator = cluster.coordinator(min_workers=3, **with_store(cluster))
    hosts = start_hosts(cluster, 3, args=WIDE)
    advance(cluster, hosts, 30)
    before = files_in(cluster.dir / "store")
    advance(cluster, hosts, 1)
    kill(coordinator, *hosts)
    lose(coordinator)

    after = files_in(cluster.dir / "store")
    largest = max((path for path in after if after[path] != before.get(path)), key=after.get)
    data = bytearray(largest.read_bytes())
    # If the step was appended to an older file, aim at the new part.
    older = before[largest].size if largest in before else 0
    data[(older + len(data)) // 2 if older < len(data) else -1] ^= 1
    largest.write_bytes(data)

    restart_hosts_first(cluster, coordinator, hosts)
    assert_goes_on(cluster)


@pytest.mark.parametrize("blackout", [False, True])
def test_a_damaged_record_that_nobody_has_is_passed_over_only_by_command(cluster, blackout):
    # An idle leader then writes no records. The forged one must follow a record that has reached the ledger.
    coordinator = cluster.coordinator(min_workers=3, **with_store(cluster) | {"takeover_wait": 600})
    hosts = start_hosts(cluster, 3)
    advance(cluster, hosts, 20)
    records = cluster.dir / "store/records"

    def is_still() -> bool:
        before = set(records.iterdir())
        return not within(1.5, lambda: set(records.iterdir()) != before)

    wait_until(is_still, "the last record")
    kill(coordinator, *(hosts if blackout else []))
    # As if the leader had died just after a put, and the store had then damaged that record.
    last = max(path for path in records.iterdir() if path.name.isdigit())
    last.with_name(str(int(last.name) + 1).zfill(len(last.name))).write_bytes(last.read_bytes()[:-1])
    release(cluster, hosts)
    if blackout:
        restart_hosts_first(cluster, coordinator, hosts)
    else:
        coordinator.start()
    assert_waits_for(cluster, "it is damaged in the store")
    assert not goes_on(cluster, 2)
    assert "the newest that is known to be committed" in cluster.operate("recover", "--accept-data-loss")
    assert_goes_on(cluster)


def test_hosts_that_are_ahead_veto_a_ledger_and_a_store_from_one_backup(cluster):
    coordinator = cluster.coordinator(min_workers=3, **with_store(cluster))
    hosts = start_hosts(cluster, 3, args=WIDE)
    advance(cluster, hosts, 10)
    for machine in coordinator, *hosts:
        machine.pause()
    back_up(coordinator.dir, cluster.dir / "store")
    for machine in coordinator, *hosts:
        machine.resume()
    advance(cluster, hosts, 30)
    kill(coordinator, *hosts)
    restore(coordinator.dir, cluster.dir / "store")

    restart_hosts_first(cluster, coordinator, hosts)
    if not goes_on(cluster, 20):
        assert_says_why(cluster, coordinator)


def test_a_store_is_given_up_only_by_command_and_is_never_taken_for_the_end_of_the_job(cluster):
    storing = cluster.coordinator(**with_store(cluster))
    hosts = start_hosts(cluster, 3)
    warm_up(cluster, hosts)

    kill(storing)
    storeless = cluster.coordinator(listen=storing.address, dir=storing.dir)
    assert not goes_on(cluster, 8), "the job went on without its store, although nobody had asked for that"
    assert_says_why(cluster, storeless, about="store")
    kill(storeless)
    storing.start()
    assert_goes_on(cluster)
    cluster.operate("store", "--none")
    kill(storing)
    storeless.start()
    advance(cluster, hosts, 80)

    # After a blackout, the ledger is lost, the old command line is used, and a new host is the first to answer.
    kill(storeless, *hosts)
    lose(storing)
    storing.start()
    start_host(cluster)
    if not goes_on(cluster, 20):
        assert_says_why(cluster, storing)
    restart(*hosts)
    if not goes_on(cluster, 15):
        assert_says_why(cluster, storing, about="store")
        kill(storing)
        storeless.start()
    assert_goes_on(cluster)


def test_no_step_is_committed_to_a_store_that_the_leader_cannot_see(cluster):
    """The URL depends on the working directory, so the hosts see the folders beneath a share that is not mounted."""
    mounted, unmounted = cluster.dir / "mounted", cluster.dir / "unmounted"
    (mounted / "store").mkdir(parents=True)
    coordinator = cluster.coordinator(store="file:///proc/self/cwd/store", cwd=mounted)
    wait_until(cluster.status, "the coordinator to answer")
    shutil.copytree(mounted, unmounted, copy_function=lambda *_: None)

    hosts = start_hosts(cluster, 3, cwd=unmounted)
    if goes_on(cluster, 25):
        advance(cluster, hosts, 50)
    else:
        assert_says_why(cluster, coordinator, *hosts, about="store")
    kill(*hosts)

    start_host(cluster, cwd=mounted)
    assert_goes_on(cluster, 30)


def test_a_store_whose_log_shows_that_it_has_lost_records_waits_for_a_host(cluster):
    coordinator = cluster.coordinator(**with_store(cluster))
    host = start_host(cluster)
    advance(cluster, [host], 5)
    records = cluster.dir / "store/records"
    older = copy_at_one_moment(records, cluster.dir / "older-records")
    # The last step is saved after the one before it is committed, so its log names that one.
    advance(cluster, [host], 3)
    advance(cluster, [host], 1)
    host.pause()
    kill(coordinator)
    lose(coordinator)
    shutil.rmtree(records)
    older.rename(records)
    export = "export", "--store", (cluster.dir / "store").as_uri(), "--out", cluster.dir / "state.safetensors"
    refused = cluster.command(*export)
    assert refused.returncode == 1 and "its log shows" in refused.stderr, refused.stderr
    assert cluster.command(*export, "--allow-older").returncode == 0

    coordinator.start()
    assert_waits_for(cluster, "its log shows that steps")
    release(cluster, [host])
    host.resume()
    assert_goes_on(cluster)
