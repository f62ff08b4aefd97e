"""A preemption notice is obeyed even when the step can't be saved, so that no boundary is coming."""

import os
import signal
from pathlib import Path

import pytest

import exact_sums
import instep
from harness import INSTEP, await_flag, log, wait_until
from harness.cluster import command_for
from harness.obstacles import SURVIVE_FULL_DISKS, fill_disk, frozen_thread


@pytest.mark.parametrize("obstacle", ["full disks", "no store"])
def test_notice_is_obeyed_while_nothing_can_be_saved(cluster, obstacle):
    cluster.coordinator(min_workers=2, patience=30, store=cluster.store() if obstacle == "no store" else None)
    hosts = [cluster.host(exact_sums.train, workers=2, wrapper=SURVIVE_FULL_DISKS) for _ in range(2)]
    cluster.wait_committed(cluster.wait_members(4)["committed"] + 5)

    def obstruct(on: bool) -> None:
        if obstacle == "no store":
            os.rename(*[cluster.dir / "store", cluster.dir / "unmounted"][:: 1 if on else -1])
        for host in hosts:
            if obstacle == "full disks" and host.running:
                fill_disk(host, on)

    obstruct(True)
    stuck = cluster.wait_status(lambda status: status["since_step_ms"] > 1000, "the job to stall")
    os.kill(hosts[0].children()[0], signal.SIGTERM)
    hosts[1].terminate()
    wait_until(lambda: [len(host.children()) for host in hosts] == [1, 0], "three workers to end", timeout=30)
    cluster.finish(hosts[1])
    assert cluster.status()["committed"] == stuck["committed"]
    assert len(list(hosts[0].dir.glob("pieces/log-*"))) in range(1, 8), "failed writes have left segments behind"

    obstruct(False)
    cluster.host(exact_sums.train)
    cluster.wait_committed(stuck["committed"] + 5)
    cluster.flag("stop")
    cluster.finish()
    exact_sums.check(cluster)


def test_notice_is_obeyed_while_the_commit_record_of_an_agreed_step_cannot_be_synced(cluster):
    cluster.coordinator()
    host = cluster.host(exact_sums.train, workers=2)
    cluster.wait_committed(cluster.wait_members(2)["committed"] + 5)
    with frozen_thread(host.pid, "instep-witness"):
        cluster.wait_status(lambda status: status["since_step_ms"] > 500, "the job to stall")
        leaver, stayer = host.children()
        os.kill(leaver, signal.SIGTERM)
        wait_until(lambda: host.children() == [stayer], "the worker to end", timeout=30)
    assert "without the verdict" in host.output()
    cluster.wait_committed(cluster.wait_members(1)["committed"] + 5)
    assert host.children() == [stayer], "it has exited with an error, and was started again"
    cluster.flag("stop")
    cluster.finish()
    exact_sums.check(cluster)


def idle_without_stderr():
    os.dup2(os.open("/dev/full", os.O_WRONLY), 2)
    with instep.join({"weight": 0}, lambda update: None, batch=1):
        log("joined")
        await_flag("never")


def test_a_worker_that_cannot_write_its_last_words_still_dies_with_its_agent(cluster):
    socket = str(cluster.dir / "agent")
    agent = cluster.spawn("agent", [INSTEP, "run", "--attach", socket, "--workers", "1", "--dir", f"{socket}.dir"])
    worker = cluster.spawn("worker", command_for(idle_without_stderr), {"INSTEP_AGENT": socket})
    cluster.wait_events("joined")
    agent.kill()
    assert worker.wait(20) == -signal.SIGKILL


def test_an_agent_keeps_no_descriptor_of_an_attached_worker_that_has_died(cluster):
    socket = str(cluster.dir / "agent")
    cluster.coordinator(patience=600)
    flags = ["--attach", socket, "--workers", "1", "--dir", f"{socket}.dir", "--join", cluster.addresses()]
    agent = cluster.spawn("agent", [INSTEP, "run", *flags])

    def status_pages() -> int:
        descriptors = Path(f"/proc/{agent.pid}/fd").iterdir()
        return sum("worker-status" in os.path.realpath(descriptor) for descriptor in descriptors)

    worker = cluster.spawn("worker", command_for(idle_without_stderr), {"INSTEP_AGENT": socket})
    cluster.wait_events("joined")
    assert status_pages() == 1
    worker.kill()
    wait_until(lambda: status_pages() == 0, "the agent to close the worker's status page")
