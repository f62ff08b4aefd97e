"""Faults of every kind, drawn at random and on top of each other. INSTEP_TEST_DAYS=N tries more seeds."""

import os
import random
import shutil
import time

import pytest

from chronicle import kill, restart, start, step_on, stop_and_check

FAULTS = 40


@pytest.mark.parametrize("seed", range(int(os.environ.get("INSTEP_TEST_DAYS", 4))))
def test_no_step_is_lost_or_redone(cluster, seed):
    draw, standbys, stored = random.Random(seed), seed % 4 >= 2, seed % 2 == 1
    options = {"etcd": cluster.etcd() if standbys else None, "store": cluster.store() if stored else None}
    for _ in range(1 + standbys):
        cluster.coordinator(**options)
    pace = draw.choice([{"batch": 2}, {"global_batch": 5}])
    start(cluster, 4, 2, {"compute_s": 0.003, "size": 20_000, "ballast": 2 << 20} | pace)
    everything = cluster.etcd_members + cluster.coordinators + cluster.hosts
    noticed = set()

    def revive(process) -> None:
        process.resume()
        if not process.running:
            noticed.discard(process)
            process.start()

    for _ in range(FAULTS):
        host, control = draw.choice(cluster.hosts), draw.choice(cluster.coordinators * 2 + cluster.etcd_members)
        match draw.choice(["kill", "pause", "notice", "control", "blackout", "revive", "revive", "revive"]):
            case "kill":
                host.kill()
                if stored:
                    shutil.rmtree(host.dir, ignore_errors=True)
            case "pause":
                draw.choice([host, host, control]).pause()
            case "notice" if host.running:
                host.terminate()
                noticed.add(host)
            case "control":
                control.kill()
                if stored and control in cluster.coordinators:
                    shutil.rmtree(control.dir, ignore_errors=True)
                control.start()
            case "blackout":
                kill(*everything)
                noticed.clear()
                restart(*cluster.etcd_members, *cluster.coordinators, *draw.sample(cluster.hosts, 3))
            case "revive":
                for process in everything:
                    if draw.random() < 0.7:
                        revive(process)
        time.sleep(draw.expovariate(2))

    for process in everything:
        process.resume()
    for host in noticed:
        host.wait()
    for process in everything:
        revive(process)
    step_on(cluster, members=8)
    stop_and_check(cluster)
