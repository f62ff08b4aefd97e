"""`instep run` knows which process is its worker, how that has ended, and whose state a new job starts from."""

import os
import shlex
import signal
import sys
import threading
import time
from pathlib import Path

import numpy as np
import pytest

import instep
from harness import await_flag, first_to, flagged, local_rank, log, wait_until
from harness.cluster import command_for


def train(until=None, initial=0.0, timeout=600, in_step=None, after_step=None):
    state = {"w": np.full(1, initial)}
    log("started", slot=os.environ.get("LOCAL_RANK"), parent=os.getppid())
    with instep.join(state, id, batch=1, timeout=timeout) as job:
        log("joined", w=state["w"].item())
        for step in job.steps(until=until):
            if in_step:
                in_step(step)
            step.submit("t", 1)
            if receipt := step.commit():
                log("receipt", step=step.number, members=len(receipt.members))
                if after_step:
                    after_step(step)
    log("ended", outcome=job.outcome)


def script(text, program, **args):
    """A shell script in which `"$@"` runs the program, as a child."""
    return ["bash", "-c", text, "bash", *command_for(program, args)]


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
    except OSError:
        return False


# The first state


def load_on_rank_zero(fail=False):
    if local_rank() == 0:
        await_flag("read")
        if fail:
            sys.exit("no such checkpoint")
    train(until=2, initial=7.0 if local_rank() == 0 else 0.0)


def test_a_new_job_starts_from_the_state_of_local_rank_zero(cluster):
    cluster.coordinator()
    host = cluster.host(load_on_rank_zero, 3)
    cluster.wait_status(lambda status: status["committed"] or "LOCAL_RANK 0" in (status["waiting_for"] or ""), "a wait")
    cluster.flag("read")
    cluster.finish(host)
    assert [event.w for event in cluster.events("joined")] == [7.0] * 3


def test_no_other_worker_starts_the_job_if_local_rank_zero_fails(cluster):
    cluster.flag("read")
    host = cluster.host(load_on_rank_zero, 2, {"fail": True}, restarts=1)
    assert host.wait(60) == 1
    assert not cluster.events("receipt")


# Changes to the state


def change_the_rate(recover=False):
    import torch

    import instep.torch

    model = torch.nn.Linear(1, 1)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    log("started")
    with instep.torch.join(model, optimizer, batch=1) as job:
        for step in job.steps(until=8):
            model(torch.ones(1)).sum().backward()
            if recover and step.number == 2 and first_to("mistake"):
                optimizer.param_groups[0]["lr"] = 0.01
                with pytest.raises(instep.UsageError):
                    step.commit()
                optimizer.param_groups[0]["lr"] = 0.1
            if step.commit():
                log("receipt", step=step.number)
            if step.number == 4 and recover:
                os._exit(9)
            if step.number == 4:
                optimizer.param_groups[0]["lr"] = 0.01


@pytest.mark.parametrize("wrapper", ['exec "$@"', '"$@" 2>&1 | cat', 'until "$@"; do :; done'])
def test_a_worker_whose_loop_changed_the_state_is_not_replaced(cluster, wrapper):
    pytest.importorskip("torch")
    host = cluster.host(script(wrapper, change_the_rate), restarts=3)
    assert host.wait() == 3
    assert max(event.step for event in cluster.events("receipt")) == 4


def test_a_spare_does_not_go_on_without_the_change(cluster):
    pytest.importorskip("torch")
    host = cluster.host(change_the_rate, 2, restarts=3, max_workers=1)
    assert host.wait() == 3
    assert max(event.step for event in cluster.events("receipt")) == 4


def join_late_and_change_the_rate():
    await_flag("join")
    change_the_rate()


def test_a_spare_on_another_host_does_not_go_on_without_the_change(cluster):
    pytest.importorskip("torch")
    cluster.coordinator(copies=1, store=cluster.store())
    first, second = cluster.host(change_the_rate), cluster.host(join_late_and_change_the_rate)
    first.wait()
    cluster.flag("join")
    second.wait()
    assert max(event.step for event in cluster.events("receipt")) == 4


def test_a_worker_that_undid_its_change_is_restarted_after_another_failure(cluster):
    pytest.importorskip("torch")
    cluster.finish(cluster.host(change_the_rate, args={"recover": True}, restarts=1))
    assert cluster.events("receipt")[-1].step == 8


# Wrappers


def test_a_program_that_never_joins_fails_the_run(cluster):
    host = cluster.host(script('env -u INSTEP_AGENT -u INSTEP_LAUNCH "$@"', train, until=2))
    assert host.wait() == 1 and "without joining this job" in host.output()


def test_the_agents_socket_is_all_that_a_wrapper_must_pass_on(cluster):
    cluster.finish(cluster.host(script('env -u INSTEP_LAUNCH "$@"', train, until=2), 2))


def die_once_in_step_two():
    def die(step):
        if step.number == 2 and local_rank() == 0 and first_to("die"):
            os.kill(os.getpid(), signal.SIGKILL)

    train(until=4, in_step=die)


@pytest.mark.parametrize(("retry", "code"), [("true", 1), ('"$@"', 0)], ids=["hidden", "made good"])
def test_a_script_that_passes_on_only_the_socket_hides_no_failure(cluster, retry, code):
    host = cluster.host(script(f'unset INSTEP_LAUNCH; "$@" || {retry}', die_once_in_step_two), 2)
    assert host.wait() == code, host.output()


def test_such_a_script_is_restarted_while_the_other_worker_waits_for_it(cluster):
    program = script('unset INSTEP_LAUNCH; "$@"; true', die_once_in_step_two)
    host = cluster.host(program, 2, min_workers=2, restarts=1)
    wait_until(lambda: len(cluster.events("started")) == 3, "the restart")
    assert host.wait() == 0, host.output()


def hold_step_two():
    def hold(step):
        if step.number == 2:
            log("holding")
            await_flag("go on")

    train(in_step=hold)
    time.sleep(0.5)
    log("saved")


def test_a_notice_to_a_script_and_its_worker_lets_the_worker_leave(cluster):
    host = cluster.host(script('"$@"; echo done', hold_step_two))
    cluster.wait_events("holding")
    started = cluster.events("started")[0]
    host.terminate()
    wait_until(lambda: "got notice" in host.output(), "the notice")
    for pid in started.parent, started.pid:
        os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not is_running(started.parent), "the script's end")
    cluster.flag("go on")
    assert host.wait() == 0 and cluster.events("saved")


def test_a_worker_whose_script_is_killed_keeps_its_slot(cluster):
    host = cluster.host(script('"$@"; echo done', train), restarts=3)
    cluster.wait_events("receipt")
    parent = cluster.events("started")[0].parent
    os.kill(parent, signal.SIGKILL)
    wait_until(lambda: not Path(f"/proc/{parent}").exists(), "the script's end")
    cluster.wait_events("receipt", len(cluster.events("receipt")) + 20)
    assert not host.children() and "restart" not in host.output()


def fail_once(how):
    def fail(step):
        if step.number == 3 and first_to("fail"):
            if how == "killed":
                os.kill(os.getpid(), signal.SIGKILL)
            raise MemoryError

    train(until=5, in_step=fail)


@pytest.mark.parametrize("how", ["killed", "exception"])
def test_a_worker_that_fails_behind_a_pipe_is_restarted(cluster, how):
    cluster.finish(cluster.host(script('"$@" 2>&1 | cat', fail_once, how=how), restarts=1))
    assert cluster.events("receipt")[-1].step == 5


def stop_early_by_an_exception():
    def stop(_):
        raise InterruptedError

    try:
        train(after_step=stop)
    except InterruptedError:
        log("caught")


def test_a_worker_that_drops_out_and_exits_with_0_behind_a_pipe_is_done(cluster):
    cluster.finish(cluster.host(script('"$@" | cat', stop_early_by_an_exception)))


def test_a_restart_that_cannot_be_executed_is_a_failure_of_its_slot_alone(cluster):
    program, away = cluster.dir / "train", cluster.dir / "away"
    program.write_text(f"#!/bin/sh\nexec {shlex.join(command_for(train))}\n")
    program.chmod(0o755)
    host = cluster.host([str(program)], 2, restarts=100)
    joined = cluster.wait_events("joined", 2)
    program.rename(away)
    os.kill(joined[0].pid, signal.SIGKILL)
    wait_until(lambda: "can't start" in host.output(), "the failed restart")
    away.rename(program)
    wait_until(lambda: len(cluster.events("joined")) == 3 or not host.running, "a later restart")
    assert host.running and is_running(joined[1].pid)


# Hangs


def hang_once(place):
    def hang(step):
        if local_rank() == 1 and step.number >= 2 and first_to("hang"):
            log("hangs")
            threading.Event().wait()

    train(timeout=10, **{place: hang})


@pytest.mark.parametrize("place", ["in_step", "after_step"])
def test_a_hung_worker_does_not_outlive_the_job(cluster, place):
    cluster.coordinator(patience=1)
    host = cluster.host(hang_once, 2, {"place": place}, restarts=3)
    hung = cluster.wait_events("hangs")[0]
    cluster.wait_events("receipt", len(cluster.events("receipt")) + 5)
    cluster.operate("stop")
    host.wait(60)
    assert not is_running(hung.pid)


def test_a_worker_that_hangs_before_it_joins_does_not_outlive_a_notice(cluster):
    host = cluster.host(script('"$@"; echo done', wait_for_ever))
    started = cluster.wait_events("started")[0]
    host.terminate()
    assert host.wait(90) == 0
    wait_until(lambda: not is_running(started.pid), "the worker's end")


def hang_or_work(place):
    if place == "before join":
        work()
    with instep.join({}, id, batch=1, timeout=10) as job:
        for step in job.steps(until=3):
            step.submit("t", 1)
            if step.commit() and step.number == 3 and place == "aside":
                with job.aside():
                    work()
    if place == "after the loop":
        work()


@pytest.mark.xfail(
    reason="the same programs must be spared while they work, and nothing tells that from a hang",
    raises=pytest.RaisesExc(AssertionError, match="waited 15 s for the hosts to exit"),
)
def test_a_worker_that_hangs_outside_a_step_does_not_outlive_the_job(cluster):
    cluster.coordinator(min_workers=2, store=cluster.store())
    hosts = [cluster.host(hang_or_work, 1, {"place": it}) for it in ("before join", "aside", "after the loop")]
    cluster.wait_events("working", 3)
    wait_until(lambda: not any(host.running for host in hosts), "the hosts to exit", timeout=15)


def wait_for_ever():
    log("started")
    while not flagged("never"):
        time.sleep(0.1)


def work_long():
    """Each of four workers has long work in another place, none of which is a hang."""
    with instep.join({}, id, batch=1, timeout=10) as job:
        for step in job.steps(until=3):
            step.submit("t", 1)
            if step.commit() and step.number == 3:
                if local_rank() == 0:
                    break
                if local_rank() == 1:
                    with job.aside():
                        work()
        if local_rank() in (0, 2):
            work()
    if local_rank() == 3:
        work()


def work():
    log("working")
    await_flag("enough")


def test_long_work_outside_a_step_is_spared(cluster):
    host = cluster.host(work_long, 4, min_workers=4)
    cluster.wait_events("working")
    host.terminate()
    time.sleep(13)
    cluster.flag("enough")
    cluster.finish(host)


# Forked children


def fork_and_die():
    with instep.join({}, id, batch=1) as job:
        for step in job.steps(until=4):
            step.submit("t", np.ones(1 << 20))
            step.commit()
            if step.number == 2 and first_to("fork"):
                if not os.fork():
                    log("orphan")
                    time.sleep(200)
                os._exit(9)
    log("ended")
    await_flag("exit")


def shared_bytes(pid, name):
    files = [path for path in Path(f"/proc/{pid}/fd").iterdir() if f"memfd:instep-{name}" in os.readlink(path)]
    return sum(path.stat().st_blocks * 512 for path in files)


def test_the_children_of_a_dead_worker_keep_no_shared_memory(cluster):
    host = cluster.host(fork_and_die, restarts=1)
    orphan = cluster.wait_events("orphan")[0].pid
    try:
        cluster.wait_events("ended")
        wait_until(lambda: shared_bytes(orphan, "arena") < 1 << 20, "the arena to be freed", 30)
        cluster.flag("exit")
        cluster.finish(host)
        assert shared_bytes(orphan, "results") < 1 << 20
    finally:
        os.kill(orphan, signal.SIGKILL)
