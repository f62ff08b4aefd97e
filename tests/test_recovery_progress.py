"""Recovery is not held up for ever by a hung disk, by machines in a crash loop, or by the size of its own records."""

import contextlib
import itertools
import os
import resource
import threading
import time

import pytest

from chronicle import check_so_far, kill, restart
from harness import wait_until
from scenario import advance, assert_goes_on, assert_says_why, files_in, goes_on, newest, release, start_hosts
from step_cost import Cost, Meter


def test_a_restarted_leader_does_not_wait_for_a_host_whose_disk_hangs(cluster):
    coordinator = cluster.coordinator(store=cluster.store())
    hosts = start_hosts(cluster, 4)
    advance(cluster, hosts, 20)
    kill(coordinator)

    # Opening a pipe that has no other end hangs, as reading a dying disk does.
    files = [path for path, version in files_in(hosts[-1].dir).items() if version.size]
    assert files, "the host has saved nothing"
    for path in files:
        path.unlink(missing_ok=True)
        os.mkfifo(path)
    time.sleep(0.5)

    coordinator.start()
    release(cluster, hosts)
    assert_goes_on(cluster)


@pytest.mark.timeout(1800)  # The meter ends it if steps stop or cost too much.
def test_a_long_log_of_many_shards_fits_an_etcd_with_default_limits(cluster):
    """200 tiny shards a step stand for the 1,200 of a model with 5 GB of gradients."""
    # A checkpoint that listed where each shard is would outgrow etcd's 1.5 MiB with this many steps since the snapshot.
    long_log = 135
    meter = Meter(cluster)
    coordinator = cluster.coordinator(etcd=cluster.etcd(1), min_workers=6, copies=6, patience=30)
    args = {"waits": 200, "compute_s": 0, "ballast": 20 << 20}
    hosts = start_hosts(cluster, 6, args=args, wrapper=("env", "--ignore-signal=XFSZ"))
    wait_until(lambda: newest(cluster), "the first step")
    # Snapshots would keep the log short. The log's files stay within this limit, and a slice of the state does not.
    for host in hosts:
        resource.prlimit(host.pid, resource.RLIMIT_FSIZE, (2 << 20, resource.RLIM_INFINITY))
    most = Cost(processor_ms=3000, idle_ms=200, syncs=80)
    meter.run_until(long_log + 10, most)
    while newest(cluster) - (snapshot := cluster.status().get("snapshot") or 0) < long_log:
        meter.run_until(snapshot + long_log + 10, most)

    kill(coordinator)
    coordinator.start()
    # The restart is spread over only ten steps.
    meter.run_until(newest(cluster) + 10, most._replace(idle_ms=2000, syncs=160))
    check_so_far(cluster)


@contextlib.contextmanager
def crash_loop(cluster):
    """Five machines whose workers never get as far as joining. Each runs a new `instep run` every second."""
    machines, over = [], threading.Event()
    for _ in range(5):
        machines.append(cluster.host(["sleep", "1000"]))
        time.sleep(0.2)

    def loop():
        for machine in itertools.cycle(machines):
            kill(machine)
            machine.start()
            if over.wait(0.2):
                return

    thread = threading.Thread(target=loop)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def black_out_and_lose_one_host(cluster, **options):
    """Returns the coordinator, which is still down."""
    coordinator = cluster.coordinator(**options)
    hosts = start_hosts(cluster, 4)
    advance(cluster, hosts, 20)
    kill(coordinator, *hosts)
    restart(*hosts[:3])
    return coordinator


def test_with_a_store_the_job_resumes_amid_a_crash_loop(cluster):
    coordinator = black_out_and_lose_one_host(cluster, store=cluster.store())
    with crash_loop(cluster):
        coordinator.start()
        assert_goes_on(cluster, 30)


def test_without_a_store_it_resumes_amid_a_crash_loop_once_the_lost_host_is_given_up_at_the_latest(cluster):
    coordinator = black_out_and_lose_one_host(cluster)
    with crash_loop(cluster):
        coordinator.start()
        if not goes_on(cluster, 15):
            assert_says_why(cluster, coordinator)
            cluster.operate("recover", "--accept-data-loss")
            assert_goes_on(cluster, 30)
