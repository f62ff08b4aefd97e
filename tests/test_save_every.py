"""`--save-every` on real processes. The simulator's `save_every.rs` has a script for each rule."""

import os
import signal
import time

import numpy as np
import pytest

import instep
from chronicle import check, kill, newest_receipt, stop_and_check, train
from harness import flagged, log, wait_until

#: No snapshot falls due within a test.
NEVER = 100_000
STEP_BYTES = 16 << 20


def advance_always(**options):
    train(**{"advances": lambda step: True, "compute_s": 0.2} | options)


def newest_applied(cluster):
    return max((event.step for event in cluster.events("applied")), default=0)


def step_on(cluster, steps=8):
    goal = newest_applied(cluster) + steps
    wait_until(lambda: newest_applied(cluster) >= goal, f"step {goal}")


def start(cluster, hosts, save_every=NEVER, workers=1, args=None):
    """Returns once the hosts have dropped the results of steps that all of them took."""
    cluster.coordinator(store=cluster.store(), save_every=save_every, min_workers=hosts * workers, patience=60)
    started = [cluster.host(advance_always, workers, args) for _ in range(hosts)]
    step_on(cluster)
    return started


def first_offer(cluster, host):
    wait_until(lambda: cluster.events("offered", host=host.name), f"a step of {host.name}")
    return cluster.events("offered", host=host.name)[0]


@pytest.mark.parametrize(
    ("flags", "message"),
    [
        (["--save-every", "5"], "--save-every needs a store"),
        (["--save-every", "0"], "must be a number above 0"),
        (["--save-every", "soon"], "must be a number above 0"),
        (["--save-every", "5", "--save", "log"], "cannot be used with"),
    ],
)
def test_a_mistaken_command_line_is_refused(cluster, flags, message):
    for command in ["coordinator", "--listen", "127.0.0.1:0", *flags], ["run", "--workers", "1", *flags, "--", "true"]:
        refused = cluster.command(command[0], "--dir", cluster.dir / "job", *command[1:])
        assert refused.returncode != 0 and message in refused.stderr, refused.stderr


def test_receipts_come_with_snapshots_and_a_killed_machine_resumes_at_or_after_the_last(cluster):
    flags = {"save_every": 1, "store": cluster.store(), "workers": 2}
    first = cluster.host(advance_always, **flags)
    cluster.wait_events("receipt", 30)
    kill(first)
    receipt, digests = newest_receipt(cluster), {event.step: event.digest for event in cluster.events("applied")}
    until = max(digests) + 5
    second = cluster.host(advance_always, args={"until": until}, dir=first.dir, **flags)
    cluster.finish(second)
    resumed = first_offer(cluster, second)
    assert resumed.step > receipt and resumed.digest == digests[resumed.step - 1]
    assert newest_receipt(cluster) == until


def test_a_takeover_a_loss_and_a_join_cost_no_step_and_a_stop_saves_all(cluster):
    lost, *hosts = start(cluster, 3)
    status = cluster.status()
    assert status["saving"] == {"by": "snapshots", "reason": f"--save-every is {NEVER} s"}
    assert status["committed"] == 0 and not cluster.events("receipt")

    hosts.append(cluster.host(advance_always))
    assert first_offer(cluster, hosts[-1]).step > 8
    kill(lost)
    step_on(cluster)
    kill(*cluster.coordinators)
    cluster.coordinators[0].start()
    step_on(cluster)
    stop_and_check(cluster, *hosts)


def test_the_job_goes_back_to_its_snapshot_if_every_worker_dies_although_the_hosts_live(cluster):
    cluster.coordinator(store=cluster.store(), save_every=NEVER, min_workers=2, patience=60)
    cluster.host(advance_always, 2, restarts=3)
    step_on(cluster)
    old = {event.pid for event in cluster.events("offered")}
    for number in signal.SIGSTOP, signal.SIGKILL:
        for pid in old:
            os.kill(pid, number)

    def offers():
        return [event for event in cluster.events("offered") if event.pid not in old]

    wait_until(offers, "a step of the new workers")
    assert (offers()[0].step, offers()[0].digest) == (1, cluster.events("offered")[0].digest)
    assert not cluster.events("receipt")


def test_hosts_with_a_notice_save_every_step(cluster):
    hosts = start(cluster, 2)
    for host in hosts:
        os.kill(host.pid, signal.SIGTERM)
    cluster.finish(*hosts)
    assert newest_receipt(cluster) == newest_applied(cluster)
    check(cluster)


def flush_and_commit_now_and_then():
    def after_step(job):
        if job.applied == 8:
            log("flushed", is_saved=job.flush(), committed=job.committed)
        if job.applied == 16:
            log("committed", committed=job.committed)

    advance_always(until=24, advances=lambda step: step.number != 16, after_step=after_step)


def test_flush_and_commit_wait_for_no_interval(cluster):
    cluster.finish(
        cluster.host(flush_and_commit_now_and_then, 2, store=cluster.store(), save_every=NEVER, min_workers=2)
    )
    assert [(event.is_saved, event.committed) for event in cluster.events("flushed")] == [(True, 8)] * 2
    assert [event.committed for event in cluster.events("committed")] == [16] * 2
    assert newest_receipt(cluster) == 24
    check(cluster)


def take_large_steps():
    state = {"sum": np.zeros(1)}

    def apply(update):
        state["sum"] += update["gradient"][0]
        log("applied", step=update.step)

    with instep.join(state, apply, batch=1) as job:
        for step in job.steps():
            step.submit("gradient", np.ones(STEP_BYTES // 4, np.float32))
            step.advance()
            if flagged("enough"):
                break
            time.sleep(0.01)


def test_a_host_holds_the_results_of_a_few_steps_and_writes_none(cluster):
    # Workers import this module, and have no benchmarks on their path.
    from full_size.machine import shared_memory

    store = cluster.store()
    host, used = cluster.host(take_large_steps, store=store, save_every=NEVER), []
    wait_until(lambda: used.append(shared_memory([host.pid])) or newest_applied(cluster) >= 60, "sixty steps")
    assert 2 * STEP_BYTES < max(used) <= 8 * STEP_BYTES
    assert not [
        path
        for path in cluster.dir.rglob("*")
        if path.is_file() and path.stat().st_size >= 1 << 20 and "pieces" in path.parts
    ]
    cluster.flag("enough")
    cluster.finish(host)
