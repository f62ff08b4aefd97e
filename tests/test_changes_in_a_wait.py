"""The program's code may run between a step's closing hash and its `apply`. No change of its gets into a result."""

import os
import re
import signal
import socket
import threading
import time

import numpy as np
import pytest

import instep
from harness import await_flag, host_name, log

WAITED_FOR = 4


def train(where=None, what=None):
    """The first host runs `change` while it waits for step 4, which the second ends only when it is told to."""
    state = {"w": np.zeros(1), "rate": 1.0, "table": np.zeros(1 << 20, np.float32)}
    if what == "rate of a large state":
        state["ballast"] = np.zeros(33 << 20, np.uint8)
    is_first = host_name() == "host-0"

    def apply(update):
        state["w"] -= state["rate"] * update["g"]

    def change(*_):
        if what == "element":
            state["table"][654_321] = 1
        elif what != "nothing":
            state["rate"] *= 0.5
        log("changed")

    def interrupt(*_):
        raise KeyboardInterrupt

    def on_commit(receipt):
        if where == "on_commit" and is_first and receipt.step == WAITED_FOR - 1:
            change()

    signal.signal(signal.SIGUSR1, interrupt if where == "between two calls" else change)
    if where == "thread" and is_first:
        threading.Thread(target=lambda: (await_flag("change"), change()), daemon=True).start()
    with instep.join(state, apply, batch=1, on_commit=on_commit) as job:
        for step in job.steps(until=WAITED_FOR + 1):
            step.submit("g", np.ones(1))
            if where and step.number == WAITED_FOR - 1:
                job.flush()
                log("flushed")
                await_flag("go")
            if where and step.number == WAITED_FOR:
                log("waits", process=job.process) if is_first else await_flag("end")
            try:
                step.advance()
            except KeyboardInterrupt:
                change()
                step.advance()
            log("applied", step=step.number)
    log("end", w=state["w"].item())


def change_in_the_wait(cluster, where, what, processes=1):
    cluster.coordinator(min_workers=2, patience=120, store=cluster.s3(), save="log")
    hosts = [cluster.host(train, 1, {"where": where, "what": what}, processes=it) for it in (processes, 1)]
    cluster.wait_events("flushed", processes + 1)
    cluster.s3_server.pause()
    cluster.flag("go")
    waiting = cluster.wait_events("waits", processes)
    # If it is slower, the change comes before the closing hash, which finds it too.
    time.sleep(0.5)
    cluster.s3_server.resume()
    cluster.flag("change")
    for each in waiting if where in ("handler", "between two calls") else ():
        os.kill(each.pid, signal.SIGUSR1)
    cluster.wait_events("changed", processes)
    cluster.flag("end")
    return hosts


@pytest.mark.parametrize(
    ("where", "what", "processes"),
    [
        ("on_commit", "element", 1),
        ("on_commit", "rate", 2),
        ("handler", "element", 1),
        ("handler", "rate", 2),
        ("between two calls", "element", 1),
        ("thread", "element", 1),
        ("thread", "rate of a large state", 1),
    ],
)
def test_a_change_is_refused_before_the_step_is_applied(cluster, where, what, processes):
    first, _ = change_in_the_wait(cluster, where, what, processes)
    assert first.wait() == 3
    assert "UsageError" in first.output() and "the state was changed outside `apply`" in first.output()
    assert not cluster.events("applied", step=WAITED_FOR, host="host-0")


@pytest.mark.parametrize("where", ["on_commit", "handler"])
def test_code_that_changes_nothing_runs_during_the_wait(cluster, where):
    cluster.finish(*change_in_the_wait(cluster, where, "nothing"))
    assert [end.w for end in cluster.events("end")] == [-5, -5]


def test_a_lone_members_job_goes_on_as_the_hint_says(cluster):
    cluster.coordinator(patience=120, store=cluster.store())
    host = cluster.host(wait_for_a_paused_leader)
    [waiting] = cluster.wait_events("waits")
    cluster.coordinators[0].pause()
    cluster.flag("paused")
    time.sleep(0.5)
    os.kill(waiting.pid, signal.SIGUSR1)
    cluster.wait_events("changed")
    cluster.coordinators[0].resume()
    assert host.wait() == 3
    mended = re.search(r"--mended (\d+)", host.output())[1]
    cluster.finish(cluster.host(wait_for_a_paused_leader, mended=mended, args={"is_mended": True}))
    assert [end.w for end in cluster.events("end")] == [-5]


def wait_for_a_paused_leader(is_mended=False):
    state = {"w": 0.0, "rate": 1.0}
    signal.signal(signal.SIGUSR1, lambda *_: (state.update(rate=0.5), log("changed")))
    with instep.join(state, lambda _: state.update(w=state["w"] - state["rate"]), batch=1) as job:
        for step in job.steps(until=WAITED_FOR + 1):
            if step.number == WAITED_FOR and not is_mended:
                log("waits")
                await_flag("paused")
            step.advance()
    log("end", w=state["w"])


def signal_in_apply():
    reader, writer = socket.socketpair()
    writer.setblocking(False)
    signal.signal(signal.SIGUSR1, lambda *_: None)
    signal.set_wakeup_fd(writer.fileno())
    with instep.join({}, lambda _: signal.raise_signal(signal.SIGUSR1), batch=1) as job:
        for step in job.steps(until=2):
            step.advance()
    assert signal.set_wakeup_fd(-1) == writer.fileno()
    assert reader.recv(9, socket.MSG_DONTWAIT) == bytes([signal.SIGUSR1] * 2)


def test_an_event_loop_still_hears_of_signals(cluster):
    cluster.finish(cluster.host(signal_in_apply))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/bugs/change-while-apply-runs.md")
def test_a_handler_that_interrupts_apply_may_not_change_the_state():
    state = {"rate": 1.0}
    earlier = signal.signal(signal.SIGUSR1, lambda *_: state.update(rate=0.5))
    try:
        with (
            pytest.raises(instep.UsageError),
            instep.join(state, lambda _: signal.raise_signal(signal.SIGUSR1), batch=1) as job,
        ):
            for step in job.steps(until=2):
                step.advance()
    finally:
        signal.signal(signal.SIGUSR1, earlier)
