"""Commands that no leader will order again wait for a store that is away, and for nothing else."""

import os
import signal

import pytest
from safetensors.numpy import load_file

from chronicle import train
from harness import INSTEP, wait_until
from harness.store_proxy import StoreProxy


@pytest.fixture
def proxy(cluster):
    """In front of the store of a finished job."""
    cluster.finish(cluster.host(train, args={"until": 5}, store=cluster.s3()))
    with StoreProxy(cluster) as proxy:
        yield proxy


def start(cluster, *words):
    return cluster.spawn(words[0], [INSTEP, *map(str, words)])


def export(cluster, store="s3://bucket/job"):
    return start(cluster, "export", "--store", store, "--out", cluster.dir / "model")


def await_warning(command):
    wait_until(lambda: "waiting up to 10 minutes" in command.output() or not command.running, "a warning")
    assert command.running, command.output()


@pytest.mark.parametrize("place", ["", "/data/"])
def test_an_export_outlasts_an_outage_at_its_start_or_later(cluster, proxy, place):
    proxy.fault = lambda _, path: (502, "BadGateway") if place in path else None
    await_warning(command := export(cluster))
    proxy.fault = lambda *_: None
    assert command.wait() == 0 and load_file(cluster.dir / "model")


def test_so_does_a_fork(cluster, proxy):
    proxy.fault = lambda method, path: (503, "ServiceUnavailable") if method == "PUT" and "/fork/" in path else None
    await_warning(
        command := start(cluster, "fork", "--from", "s3://bucket/job", "--step", 5, "--store", "s3://bucket/fork")
    )
    proxy.fault = lambda *_: None
    assert command.wait() == 0 and export(cluster, "s3://bucket/fork").wait() == 0


def test_the_wait_for_a_server_that_is_gone_names_the_cause_and_can_be_interrupted(cluster):
    store = cluster.s3()
    cluster.s3_server.kill()
    await_warning(command := export(cluster, store))
    assert store in command.output() and "error sending request" in command.output()
    os.kill(command.pid, signal.SIGINT)
    assert command.wait() != 0 and not (cluster.dir / "model").exists()


def test_a_refusal_is_not_waited_for(cluster, proxy):
    proxy.fault = lambda *_: (403, "AccessDenied")
    command = export(cluster)
    assert command.wait() == 1 and "AccessDenied" in command.output() and "waiting up to" not in command.output()
