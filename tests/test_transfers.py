"""A store that is slow, asks to slow down, or loses a request. The simulator has the cases that take minutes."""

import re
import threading
import time
from collections import Counter

import pytest

from chronicle import kill
from harness import wait_until
from harness.store_proxy import StoreProxy
from scenario import assert_goes_on, assert_waits_for, lose, newest, start_host, warm_up

MB = 1_000_000


@pytest.fixture
def proxy(cluster):
    url = cluster.s3()
    with StoreProxy(cluster) as proxy:
        cluster.coordinator(store=url)
        yield proxy


def test_a_put_over_a_thin_line_is_sent_once_and_status_says_how_far_it_has_got(cluster, proxy):
    proxy.upload_rate = MB
    start_host(cluster, args={"ballast": 4 * MB})
    shares = set()

    def has_committed() -> bool:
        reason = cluster.status()["waiting_for"] or ""
        assert "instep " not in reason
        shares.update(done for done, total in re.findall(r"([\d.]+) of ([\d.]+) MB", reason) if done != total)
        return newest(cluster) >= 1

    wait_until(has_committed, "the first step")
    large = Counter(path for path, size in proxy.puts if size > MB)
    assert large and set(large.values()) == {1}
    assert len(shares) >= 2, "the upload was never seen on its way"


@pytest.mark.parametrize("error", [(503, "SlowDown"), (500, "InternalError")], ids=lambda error: error[1])
def test_a_download_reads_again_only_the_slice_that_failed_and_no_loss_is_reported(cluster, proxy, error):
    args = {"ballast": 40 * MB}
    host = start_host(cluster, args=args)
    warm_up(cluster, [host], 2)
    kill(host)
    lose(host)
    slices = [path for path, size in proxy.puts if size > 4 * MB]
    proxy.fault = lambda method, path: error if path == slices[-1] else None
    proxy.reads.clear()

    new = start_host(cluster, args=args)
    assert_waits_for(cluster, "asks hosts to slow down" if error[0] == 503 else "InternalError")
    for _ in range(10):
        status = cluster.status()
        assert not status["data_lost"] and not re.search("accept-data-loss|recover", status["waiting_for"] or "")
        time.sleep(0.1)
    proxy.fault = lambda method, path: None
    wait_until(lambda: cluster.events("offered", host=new.name), "the new host's first step")
    # The leader's scrub may have read a slice too.
    reads = Counter(path for path, size in proxy.reads if path in slices)
    assert len(reads) > 1 and max(reads.values()) <= 2


def test_a_listing_that_is_never_answered_is_sent_again(cluster, proxy):
    warm_up(cluster, [start_host(cluster)], 2)
    (coordinator,) = cluster.coordinators
    kill(coordinator)
    first, test_is_over = threading.Semaphore(1), threading.Event()

    def lose_one_listing(method, path):
        if method == "LIST" and "records" in path and first.acquire(blocking=False):
            test_is_over.wait()

    proxy.fault = lose_one_listing
    coordinator.start()
    try:
        # The request itself is given up only after a minute.
        assert_goes_on(cluster, 30)
    finally:
        test_is_over.set()


def test_a_small_put_is_not_hedged_while_it_moves_in_bursts(cluster, proxy):
    # A socket takes more only every 64 KiB or so, which at this rate is longer than a small put usually takes.
    proxy.upload_rate = 0.2 * MB
    start_host(cluster, args={"ballast": 1_100_000})
    wait_until(lambda: newest(cluster) >= 1, "the first step")
    assert set(Counter(path for path, size in proxy.puts if size > MB).values()) == {1}
