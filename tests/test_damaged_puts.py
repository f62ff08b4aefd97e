"""A store that confirms a put and keeps other bytes costs nothing, since every object is read back before it counts."""

from urllib.parse import unquote

import pytest

from chronicle import kill, restart
from harness.store_proxy import StoreProxy
from test_fork import BATCH, exported, succeed, train, weights_after


def damage_one_put(cluster, proxy, is_chosen) -> list[str]:
    """Flips the last bit of the first chosen object, before anybody has read or looked for it."""
    damaged = []

    def flip(method, path):
        name = unquote(path.split("?")[0])
        file = cluster.dir / "s3" / name.lstrip("/")
        if method == "GET" and not damaged and "/data/" in name and is_chosen(name) and file.is_file():
            damaged.append(name)
            data = file.read_bytes()
            file.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))

    proxy.fault = flip
    return damaged


@pytest.mark.parametrize("kind", ["log", "kept step"])
def test_no_record_names_an_object_that_was_damaged_in_its_put(cluster, kind):
    url = cluster.s3()
    with StoreProxy(cluster) as proxy:
        # The ids of the log's objects begin with 80.
        chosen = {
            "log": lambda name: "-s7-80" in name,
            "kept step": lambda name: "-s5-" in name and "-s5-80" not in name,
        }
        damaged = damage_one_put(cluster, proxy, chosen[kind])
        coordinator = cluster.coordinator(store=url, keep_every=5, patience=30)
        host = cluster.host(train, args={"compute_s": 0.2, "commit_at": 7})
        cluster.wait_committed(7)
        kill(coordinator, host)
        assert damaged and "are damaged" not in coordinator.output()
        assert exported(cluster, "--store", url, "--step", 5)[2] == weights_after(range(5 * BATCH))
        restart(coordinator)
        cluster.finish(cluster.host(train, args={"until": 12}))
        assert cluster.events("ended")[-1].w == weights_after(range(12 * BATCH))


@pytest.mark.parametrize("command", ["fork", "store"])
def test_nor_does_a_fork_or_a_move_leave_one(cluster, command):
    old, new = cluster.s3(), "s3://bucket/new"
    with StoreProxy(cluster) as proxy:
        cluster.coordinator(store=old, patience=30)
        cluster.finish(cluster.host(train, args={"until": 2}))
        damaged = damage_one_put(cluster, proxy, lambda name: "/new/" in name)
        if command == "fork":
            succeed(cluster, "fork", "--from", old, "--step", 2, "--store", new)
        else:
            cluster.operate("store", new)
        assert damaged and exported(cluster, "--store", new)[2] == weights_after(range(2 * BATCH))
