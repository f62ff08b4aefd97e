"""Kept steps that are slow to save, and kept steps that a move can't take along."""

import shutil
import time

from chronicle import kill, restart
from harness import wait_until
from harness.cluster import INSTEP
from harness.store_proxy import StoreProxy
from test_fork import BATCH, exported, train, weights_after


def test_steps_wait_while_a_kept_step_is_unsaved_and_it_outlasts_its_leader_and_a_host(cluster):
    url = cluster.s3()
    with StoreProxy(cluster) as proxy:
        # Only the slices of a snapshot are so large.
        def is_slice_of_step_50(path):
            return "-s50-" in path and dict(proxy.puts).get(path, 0) > 100_000

        proxy.fault = lambda method, path: (503, "SlowDown") if method == "PUT" and is_slice_of_step_50(path) else None
        coordinator = cluster.coordinator(store=url, keep_every=50, patience=30, min_workers=3)
        # A step that ends with `commit` never overtakes a kept one.
        hosts = [cluster.host(train, args={"compute_s": 0.02, "ballast": 4 << 20, "commit_at": 51}) for _ in range(4)]
        status = cluster.wait_status(lambda status: "step 50" in (status["waiting_for"] or ""), "the wait for it")
        assert status["agreed"] == 50 and status["kept"] == []
        kill(coordinator, hosts[0])
        proxy.fault = lambda *_: None
        restart(coordinator)
        status = cluster.wait_committed(101)
        assert status["kept"][:2] == [50, 100] and status["missed"] == []
        assert exported(cluster, "--store", url, "--step", 50)[2] == weights_after(range(50 * BATCH))


def test_steps_go_on_beside_whole_copies_from_which_a_new_leader_has_the_kept_step_saved(cluster):
    url = cluster.s3()
    with StoreProxy(cluster) as proxy:

        def delay_slices_and_refuse_those_of_step_50(method, path):
            if method == "PUT" and dict(proxy.puts).get(path, 0) > 100_000:
                time.sleep(2)
                return (503, "SlowDown") if "-s50-" in path else None
            return None

        proxy.fault = delay_slices_and_refuse_those_of_step_50
        coordinator = cluster.coordinator(store=url, keep_every=50, patience=30, min_workers=3)
        for _ in range(3):
            cluster.host(train, args={"compute_s": 0.02, "ballast": 4 << 20})
        status = cluster.wait_status(lambda status: status["agreed"] >= 55, "steps after the kept one")
        assert status["committed"] <= 50 and status["kept"] == []
        kill(coordinator)
        proxy.fault = lambda *_: None
        restart(coordinator)
        status = cluster.wait_committed(101)
        assert status["kept"][:2] == [50, 100] and status["missed"] == []
        assert exported(cluster, "--store", url, "--step", 50)[2] == weights_after(range(50 * BATCH))


def test_a_move_fails_while_only_a_stopped_host_has_a_kept_step(cluster):
    cluster.coordinator(keep_every=50, copies=1, patience=30)
    first = cluster.host(train, args={"compute_s": 0.02})
    cluster.wait_committed(101)
    # Two survivors confirm each other's result, even if the first host is lost before it has reported its hash.
    cluster.host(train, 2, {"compute_s": 0.1})
    joined = cluster.wait_members(3)["agreed"]
    cluster.wait_committed(joined + 3)
    kill(first)
    result = cluster.attempt("store", url := cluster.store())
    assert (
        result.returncode == 1 and "the kept step 50, 100" in result.stderr and "Keep the hosts' disks" in result.stderr
    )

    restart(first)
    wait_until(lambda: cluster.attempt("store", url).returncode == 0, "the command to succeed")
    kill(*cluster.hosts)
    shutil.rmtree(first.dir)
    assert exported(cluster, "--store", url, "--step", 50)[2] == weights_after(range(50 * BATCH))


def test_an_export_waits_for_a_committed_step_that_is_still_being_kept(cluster):
    url = cluster.s3()
    with StoreProxy(cluster) as proxy:

        def is_slice_of_step_5(path):
            return "-s5-" in path and dict(proxy.puts).get(path, 0) > 100_000

        proxy.fault = lambda method, path: (503, "SlowDown") if method == "PUT" and is_slice_of_step_5(path) else None
        cluster.coordinator(store=url, keep_every=5, patience=30)
        cluster.host(train, 2, {"compute_s": 0.02, "ballast": 4 << 20})
        cluster.wait_committed(5)
        impatient = cluster.attempt("export", "--step", 5, "--wait", 0, "--out", cluster.dir / "early")
        assert impatient.returncode == 1 and "step 5 is not kept yet" in impatient.stderr
        sources = {"leader": ["--join", cluster.addresses()], "store": ["--store", url]}
        exports = [
            cluster.spawn(
                f"export-{name}", [INSTEP, "export", *source, "--step", "5", "--out", cluster.dir / f"{name}.out"]
            )
            for name, source in sources.items()
        ]
        wait_until(lambda: all("waiting for the job" in it.output() for it in exports), "the exports to wait")
        proxy.fault = lambda *_: None
        assert [it.wait() for it in exports] == [0, 0] and all("exported step 5" in it.output() for it in exports)
