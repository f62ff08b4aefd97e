"""Joins from memory, commits by snapshot and zones, all at once, against a model of the job.

A sample's gradient is a small whole number, so the state after a step follows from its receipt's cursor alone.
It is long, so `make test` leaves it out: `SEED=3 pytest -n 4 -rA tests/campaigns/saving_and_joining.py`.
"""

import os
import random
import re
import signal
import time

import numpy as np
import pytest

import instep
from harness import log
from harness.store_proxy import StoreProxy

pytestmark = pytest.mark.timeout(900)

ELEMENTS = 1 << 18


def train(ballast=0, borrows=False, commit_every=None):
    pattern = np.arange(ELEMENTS, dtype=np.int64) % 251 + 1
    state = {"sum": np.zeros(ELEMENTS, np.int64), "history": np.zeros(ELEMENTS, np.int64)}
    state["ballast"] = np.zeros(max(1, ballast << 17), np.int64)
    first_steps = []

    def apply(update):
        if not first_steps:
            first_steps.append(update.step)
            log("loaded", step=update.step - 1)
        state["ballast"][::512] += 1
        state["sum"] += update["g"]
        state["history"] += state["sum"]

    def on_commit(receipt):
        consumed = set(range(receipt.cursor.next)).difference(*receipt.cursor.owed)
        log("receipt", step=receipt.step, total=sum(sample + 1 for sample in consumed), samples=receipt.samples)

    with instep.join(state, apply, batch=2, local=[first_steps], on_commit=on_commit) as job:
        for step in job.steps():
            total = int(state["sum"][0])
            is_whole = all(np.array_equal(tensor, tensor[0] * pattern) for tensor in (state["sum"], state["history"]))
            is_whole &= bool((state["ballast"][::512] == step.number - 1).all())
            log("state", step=step.number - 1, total=total, history=int(state["history"][0]), is_whole=is_whole)
            state["sum"] += 7 * borrows
            time.sleep(0.15)
            state["sum"] -= 7 * borrows
            step.submit("g", pattern * sum(sample + 1 for sample in step.samples), op="sum")
            if commit_every and step.number % commit_every == 0:
                step.commit()
            else:
                step.advance()
    log("ended", step=job.applied, total=int(state["sum"][0]), history=int(state["history"][0]), outcome=job.outcome)


# The coordinator's flags, the hosts' flags, and the program's arguments.
JOBS = {
    "auto": ({"save": "auto"}, {}, {}),
    "snapshots": ({"save": "snapshots"}, {}, {}),
    "large": ({"save": "auto"}, {}, {"ballast": 32}),
    "borrowed": ({"save": "auto", "max_workers": 3}, {}, {"borrows": True}),
    "kept": ({"save": "auto", "keep_every": 50, "keep_last": 2, "min_workers": 3}, {}, {"commit_every": 70}),
    "budget": ({"save": "auto"}, {"memory": "60MB"}, {}),
}


class Fleet:
    def __init__(self, cluster, proxy, seed, job):
        flags, self.host_flags, self.arguments = JOBS[job]
        self.cluster, self.proxy, self.draw = cluster, proxy, random.Random(seed)
        self.coordinator = cluster.coordinator(store="s3://bucket/job", **flags)
        self.fill()

    def running(self):
        return [host for host in self.cluster.hosts if host.running]

    def join(self):
        zone = self.draw.choice(["a", "a", "b", "c", None])
        return self.cluster.host(
            train, self.draw.choice([1, 2]), self.arguments, zone=zone, restarts=20, **self.host_flags
        )

    def fill(self):
        while len(self.running()) < 4:
            self.join()

    def kill(self):
        self.draw.choice(self.running()).kill()

    def kill_zone(self):
        doomed = [host for host in self.running() if "a" in host.command]
        for host in doomed:
            host.kill()

    def kill_worker(self):
        for pid in self.draw.choice(self.running()).children()[:1]:
            os.kill(pid, signal.SIGKILL)

    def notice(self):
        host = self.running()[0]
        host.terminate()
        assert host.wait() == 0

    def pause(self):
        host = self.draw.choice(self.running())
        host.pause()
        time.sleep(self.draw.uniform(1, 8))
        host.resume()

    def replace_members_during_a_join(self):
        members = self.running()
        self.join()
        time.sleep(self.draw.uniform(0.5, 3))
        for host in members:
            host.kill()

    def restart_coordinator(self):
        self.coordinator.kill()
        self.coordinator.start()

    def change_mode(self):
        command = self.coordinator.command
        place = command.index("--save") + 1
        command[place] = {"auto": "auto", "log": "snapshots", "snapshots": "log"}[command[place]]
        self.restart_coordinator()

    def silence_store(self):
        self.proxy.fault = lambda *_: (500, "InternalError")
        time.sleep(4)
        self.proxy.fault = lambda *_: None

    def await_commits(self):
        newest = max((event.step for event in self.cluster.events("receipt")), default=0)
        self.cluster.wait_committed(newest + 5, timeout=120)

    def disturb(self, times):
        faults = [self.kill, self.kill_zone, self.kill_worker, self.notice, self.pause, self.restart_coordinator]
        faults += [self.replace_members_during_a_join, self.change_mode, self.silence_store]
        for fault in self.draw.choices(faults, k=times):
            began = time.monotonic()
            fault()
            took = time.monotonic() - began
            self.fill()
            if self.draw.random() < 0.6:
                self.await_commits()
            print(time.strftime("%X"), fault.__name__, f"{took:.1f} {time.monotonic() - began:.1f}", flush=True)
            time.sleep(self.draw.uniform(0.3, 3))

    def await_mode(self, by):
        began = time.monotonic()
        self.cluster.wait_status(lambda status: (status["saving"] or {}).get("by") == by, by, timeout=200)
        print(time.strftime("%X"), "by", by, f"{time.monotonic() - began:.1f}", flush=True)


@pytest.mark.parametrize("job", JOBS)
@pytest.mark.parametrize("seed", [int(os.environ.get("SEED", "0"))])
def test_no_receipt_is_lost_and_every_sum_is_right(cluster, seed, job):
    cluster.s3()
    with StoreProxy(cluster) as proxy:
        fleet = Fleet(cluster, proxy, f"{seed} {job}", job)
        fleet.await_commits()
        for rate, by in [(3e6, "snapshots"), (None, "log")]:
            proxy.upload_rate = rate
            fleet.disturb(2)
            if job != "snapshots":
                fleet.await_mode(by)
            fleet.disturb(7)
        workers = sum(int(host.command[host.command.index("--workers") + 1]) for host in fleet.running())
        cluster.wait_members(min(workers, JOBS[job][0].get("max_workers", workers)), timeout=150)
        cluster.operate("stop")
        cluster.finish(*fleet.running())
    totals, samples = {}, []
    for receipt in cluster.events("receipt"):
        assert totals.setdefault(receipt.step, receipt.total) == receipt.total
        samples += receipt.samples
    assert len(samples) == len(set(samples))
    assert all(state.is_whole for state in cluster.events("state"))
    first_receipts = {receipt.step: receipt.time for receipt in reversed(cluster.events("receipt"))}
    for state in cluster.events("state"):
        # A step without a receipt may still be given up.
        if state.time > first_receipts.get(state.step, float("inf")):
            assert state.total == totals[state.step]
    ends = {(end.step, end.total, end.history) for end in cluster.events("ended") if end.outcome != "preempted"}
    ((last, total, history),) = ends
    assert (last, total) == (max(totals), totals[last])
    seen = {state.step: state.total for state in cluster.events("state")} | totals
    if all(step in seen for step in range(last + 1)):
        assert history == sum(seen[step] for step in range(last + 1))
    read = {int(step) for path, _ in proxy.reads for step in re.findall(r"-s(\d+)-", path)}
    from_memory = sum(it.step not in read for it in cluster.events("loaded"))
    print("workers that loaded a step of which the store served nothing:", from_memory)
    print("steps", last, "with receipts", len(totals), "hosts", len(cluster.hosts))


@pytest.mark.parametrize("fault", ["none", "restart_coordinator", "silence_store", "kill"])
def test_receipts_keep_coming_by_snapshot(cluster, fault):
    """A snapshot takes 12.6 s, and receipts may come two snapshots' time late. A fault may cost one more."""
    cluster.s3()
    with StoreProxy(cluster) as proxy:
        fleet = Fleet(cluster, proxy, 0, "large")
        fleet.await_commits()
        proxy.upload_rate = 3e6
        fleet.await_mode("snapshots")
        time.sleep(40)
        fleet.await_commits()
        time.sleep(3)
        began, puts = proxy.line_time(), len(proxy.puts)
        getattr(fleet, fault, lambda: None)()
        times = [began]
        for _ in range(3):
            fleet.await_commits()
            times.append(proxy.line_time())
            large_puts = [(path.rpartition("/")[2], size >> 20) for path, size in proxy.puts[puts:] if size >> 20]
            print(f"{times[-1] - began:.0f} s:", cluster.status()["committed"], large_puts)
            puts = len(proxy.puts)
            time.sleep(1)
    assert max(np.diff(times)) < 3 * 12.6
