"""The log of the loop's scalars and the page's charts, through the loss of leaders and of the workers that report."""

import json
import math
import os
import shutil
import signal
import time

import numpy as np

import instep
from harness import log, wait_until
from test_metrics import family, scrape
from test_monitoring import fetch


def train(until=None, pace=0.02):
    """The loss says which samples a step had, and that of a step which is done again is another."""
    losses = {}

    def apply(update):
        losses[update.step] = float(update["loss"])

    def on_commit(receipt):
        log("receipt", step=receipt.step, rank=receipt.rank, loss=losses[receipt.step])

    with instep.join({}, apply, batch=1, on_commit=on_commit) as job:
        for step in job.steps(until):
            time.sleep(pace)
            step.submit("loss", np.random.default_rng().random())
            step.submit("w", np.ones(1 << 16, np.float32))
            if step.number == 2:
                step.submit("norm", math.inf, "max")
            step.advance()


def logged(coordinator):
    lines = [line for path in coordinator.dir.glob("scalars-*.jsonl") for line in path.read_text().splitlines(True)]
    return [json.loads(line) for line in lines if line.endswith("\n")]


def check_log(cluster, coordinator, last):
    """It has every committed step once, with the loss that the workers have receipts for."""
    wait_until(lambda: [row for row in logged(coordinator) if row["step"] >= last], f"step {last} in the log")
    rows = [row for row in logged(coordinator) if row["step"] <= last]
    assert [row["step"] for row in rows] == list(range(1, last + 1))
    receipts = {(it.step, it.loss) for it in cluster.events("receipt") if it.step <= last}
    assert len(receipts) > last / 2 and receipts <= {(row["step"], row["values"]["loss"]) for row in rows}


def history(page):
    return json.loads(fetch(f"http://{page}/status.json")[1])["history"]


def test_the_log_and_the_charts_survive_leaders_and_the_loss_of_rank_0(cluster):
    etcd, store, pages = cluster.etcd(), cluster.store(), {}
    for _ in range(3):
        page = cluster.free_address()
        pages[cluster.coordinator(etcd=etcd, store=store, http=page, patience=30)] = page
    for _ in range(4):
        cluster.host(train)
    cluster.wait_committed(cluster.wait_members(4)["committed"] + 100)

    for _ in range(2):
        status, leader = cluster.status(), cluster.leader()
        before = history(pages[leader])
        standbys = [it for it in pages if it is not leader]
        wait_until(lambda of=standbys: all(logged(it) and history(pages[it])["steps"] for it in of), "the copies")
        first = next(host["name"] for host in status["hosts"] if status["members"][0] in dict(host["workers"]))
        leader.kill()
        next(host for host in cluster.hosts if host.name == first).kill()
        now = cluster.wait_status(lambda now, term=status["term"]: now["term"] > term and now["steps"], "a takeover")

        page = pages[cluster.leader()]
        after = history(page)
        assert after["steps"][0][0] <= status["committed"] and any(after["goodput"])
        assert before["scalars"]["loss"][-1] in after["scalars"]["loss"] or now["agreed"] > status["agreed"] + 500
        assert after["scalars"]["norm"] == [[2, None]]
        # A machine in its place has an empty disk.
        shutil.rmtree(leader.dir)
        leader.start()
        cluster.wait_committed(now["agreed"] + 20)
        check_log(cluster, leader, now["agreed"])

    cluster.operate("stop")
    last = cluster.status()["committed"]
    for coordinator in pages:
        check_log(cluster, coordinator, last)
    served = [json.loads(line) for line in fetch(f"http://{page}/scalars.jsonl?from=2")[1].splitlines()]
    assert served == logged(cluster.leader())[1:] and served[0]["values"]["norm"] == "inf"


def test_steps_that_a_blackout_gave_up_are_not_logged_and_a_lone_coordinator_keeps_its_charts(cluster):
    page = cluster.free_address()
    coordinator = cluster.coordinator(store=cluster.store(), http=page, save_every=2, patience=30, min_workers=2)
    hosts = [cluster.host(train) for _ in range(2)]
    status = cluster.wait_status(lambda now: 0 < now["committed"] < now["agreed"] - 10, "uncommitted steps")
    for host in hosts:
        host.kill()
    wait_until(lambda: logged(coordinator) and next(coordinator.dir.glob("charts-*.json"), None), "the files")
    for host in hosts:
        host.start()
    cluster.wait_committed(status["agreed"] + 5)

    coordinator.kill()
    coordinator.start()
    first = cluster.wait_status(lambda now: now["steps"], "a step of the new leader")["steps"][0]["step"]
    assert wait_until(lambda: history(page)["steps"], "the page's next refresh")[0][0] < first
    cluster.operate("stop")
    check_log(cluster, coordinator, cluster.status()["committed"])


def test_a_lone_run_logs_up_to_its_last_step_and_goes_on_in_the_same_log(cluster):
    for until in 30, 60:
        host = cluster.host(train, 3, {"until": until, "pace": 0}, http=cluster.free_address(), dir=cluster.dir / "job")
        cluster.finish(host)
        (path,) = (cluster.dir / "job").glob("scalars-*.jsonl")
        assert [json.loads(line)["step"] for line in path.read_text().splitlines()] == list(range(1, until + 1))


def test_metrics_name_each_host_and_count_its_bytes(cluster):
    page = cluster.free_address()
    cluster.coordinator(store=cluster.store(), http=page, patience=600, min_workers=2)
    for name in "host-0", 'a "b"':
        cluster.host(train, name=name)
    cluster.wait_committed(30)
    # No step can be agreed without the paused workers, so the counters come to rest.
    for worker in [pid for host in cluster.hosts for pid in host.children()]:
        os.kill(worker, signal.SIGSTOP)
    result_bytes = (1 << 18) * cluster.wait_status(lambda now: now["since_step_ms"] > 2000, "a standstill")["agreed"]
    metrics = scrape(f"http://{page}/")

    assert family(metrics, "host_workers") == {"host-0": 1, r"a \"b\"": 1}
    assert sum(family(metrics, "host_straggler_seconds_total").values()) > 0
    # Between them, two hosts send every element once to be summed, and once as a result. The store gets it once.
    for name, times in {"sent": 2, "received": 2, "store_written": 1}.items():
        assert 0.95 < sum(family(metrics, f"host_{name}_bytes_total").values()) / (times * result_bytes) < 1.5, name
