"""A process that dies, pauses, hangs or errs costs the job its one worker, and no wrong step is committed."""

import os
import signal
import sys
import threading
import time
from pathlib import Path

import numpy as np
import pytest

import instep
from harness import await_flag, first_to, flagged, host_name, log, wait_until
from harness.cluster import command_for
from instep import _native
from test_groups import SIZE, gradient, replay, submit_in_parts

MOST_SAMPLES = 20_000


def is_gone(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].startswith("Z")
    except OSError:
        return True


def strike(how):
    log("struck")
    if how == "kill":
        os.kill(os.getpid(), signal.SIGKILL)
    elif how == "exit":
        os._exit(0)
    elif how == "hang":
        threading.Event().wait()
    elif how == "pause":
        return os.kill(os.getpid(), signal.SIGSTOP)
    raise RuntimeError("the planned failure")


def train(victim=None, where=None, how=None, spins=False, timeout=600):
    """With `spins`, the victim's fellows are busy until the test frees them, as in a collective on a GPU."""
    state = {"w": np.zeros(SIZE), "step_of": np.zeros(MOST_SAMPLES, np.int32)}
    process, processes = _native.place_in_group()

    def reach(place, step):
        if place == where and step >= 4 and first_to(f"{place} in {process}"):
            if process == victim:
                # A fellow that has not got here would leave its spin to the process that replaces it.
                for fellow in range(processes if spins else 0):
                    await_flag(f"{place} in {fellow}")
                strike(how)
            while spins and process != victim and not flagged("free"):
                pass

    def apply(update):
        reach("apply", update.step)
        state["w"] -= 0.1 * update["grad/w"]
        state["step_of"] += update["samples"] * update.step

    def on_commit(receipt):
        log("receipt", step=receipt.step, samples=receipt.samples, worker=job.worker, process=process)
        reach("on_commit", receipt.step)

    with instep.join(state, apply, batch=1, on_commit=on_commit, local=[apply], timeout=timeout) as job:
        log("joined", process=process, worker=job.worker, port=os.environ["MASTER_PORT"])
        for step in job.steps():
            job.excuse(600 * (how == "pause"))
            reach("forward", step.number)
            submit_in_parts(job, step, gradient(step.samples, state["w"]))
            step.submit("samples", np.isin(np.arange(MOST_SAMPLES), step.samples).astype(np.int32), "sum")
            reach("backward", step.number)
            time.sleep(0.05)
            step.advance()
        steps = [np.flatnonzero(state["step_of"] == step).tolist() for step in range(1, job.applied + 1)]
        log("end", w=state["w"].tolist(), steps=steps, outcome=job.outcome)


def start(cluster, args=None, restarts=1, patience=60, **options):
    """A group of three that suffers the fault, and a group of two that goes on."""
    cluster.coordinator(min_workers=2, patience=patience)
    hosts = cluster.host(train, args=args, processes=3, restarts=restarts, **options), cluster.host(train, processes=2)
    cluster.wait_events("joined", 5)
    cluster.operate("resize", "--min-workers", 1)
    return hosts


def stop_and_check(cluster, processes):
    """Every process must have the state of one plain process, and every receipt must be true of it."""
    cluster.operate("stop")
    cluster.finish()
    ends = cluster.events("end", outcome="stopped")
    assert len(ends) == processes and all((end.w, end.steps) == (ends[0].w, ends[0].steps) for end in ends)
    np.testing.assert_allclose(ends[0].w, replay(ends[0].steps), rtol=0, atol=1e-10)
    assert all(set(each.samples) <= set(ends[0].steps[each.step - 1]) for each in cluster.events("receipt"))


def check_is_replaced(cluster, host, timeout=60):
    cluster.wait_events("joined", 6, host=host.name, timeout=timeout)
    old, new = (joined := cluster.events("joined", host=host.name))[:3], joined[3:]
    assert all(is_gone(each.pid) for each in old)
    assert len({each.worker for each in new}) == len({each.port for each in new}) == 1
    assert new[0].worker != old[0].worker
    cluster.wait_events("receipt", 3, worker=new[0].worker)
    assert len(cluster.events("joined", host="host-1")) == 2
    stop_and_check(cluster, processes=5)


@pytest.mark.parametrize(
    ("victim", "where", "how", "spins"),
    [
        (0, "forward", "kill", True),
        (2, "backward", "kill", True),
        (1, "apply", "kill", False),
        (1, "on_commit", "raise", False),
        (0, "apply", "raise", True),
        (2, "apply", "raise", True),
        (1, "forward", "raise", True),
        (2, "forward", "exit", True),
        (0, "backward", "exit", True),
    ],
)
def test_a_group_is_started_again_when_one_process_ends(cluster, victim, where, how, spins):
    host, _ = start(cluster, {"victim": victim, "where": where, "how": how, "spins": spins})
    check_is_replaced(cluster, host)
    assert how != "raise" or "RuntimeError: the planned failure" in host.output()
    assert how != "kill" or f"worker 0 (process {victim}, pid {cluster.events('struck')[0].pid})" in host.output()


@pytest.mark.parametrize("victim", [0, 2])
def test_a_group_under_scripts_is_started_again(cluster, victim):
    cluster.coordinator(min_workers=2, patience=60)
    command = command_for(train, {"victim": victim, "where": "forward", "how": "kill", "spins": True})
    host = cluster.host(["sh", "-c", '"$@"; true', "sh", *command], processes=3, restarts=1)
    cluster.host(train, processes=2)
    check_is_replaced(cluster, host)


def stay_in_a_step():
    with instep.join({}, id, batch=1) as job:
        for _ in job.steps():
            log("stuck")
            time.sleep(90)


def test_no_process_under_a_script_outlives_its_agent(cluster):
    host = cluster.host(["sh", "-c", '"$@"; true', "sh", *command_for(stay_in_a_step, {})], processes=3)
    stuck = cluster.wait_events("stuck", 3)
    os.kill(host.pid, signal.SIGKILL)
    wait_until(lambda: all(is_gone(each.pid) for each in stuck), "the processes to end", 60)


def work_after_the_loop():
    job = instep.join({}, id, batch=1)
    for step in job.steps(2):
        step.advance()
    job.close()
    time.sleep(7 * job.process)
    log("done")


def test_a_follower_may_outlast_a_head_that_has_ended_well(cluster):
    cluster.finish(cluster.host(work_after_the_loop, processes=2))
    assert len(cluster.events("done")) == 2


@pytest.mark.parametrize("victim", [0, 1])
def test_a_paused_process_is_not_hidden_by_busy_ones_and_its_group_catches_up(cluster, victim):
    host, other = start(cluster, {"victim": victim, "where": "forward", "how": "pause", "spins": True}, 0, None)
    [struck] = cluster.wait_events("struck")
    # It is excused for being late, so only its silence can remove the group.
    cluster.wait_members(1)
    cluster.wait_committed(cluster.status()["committed"] + 5)
    cluster.forget(lambda event: event.event == "receipt" and event.host == host.name)
    cluster.flag("free")
    os.kill(struck.pid, signal.SIGCONT)
    cluster.wait_members(2)
    cluster.wait_events("receipt", 9, host=host.name)
    assert len(cluster.events("joined")) == 5 and other.running
    stop_and_check(cluster, processes=5)


def test_the_others_give_up_on_a_process_that_hangs(cluster):
    host, _ = start(cluster, {"victim": 1, "where": "backward", "how": "hang", "timeout": 10}, patience=2)
    check_is_replaced(cluster, host)
    assert "process 0 of a worker has been waiting 10 s for process 1" in host.output()


def hang_in_all_reduce():
    import torch

    torch.distributed.init_process_group("gloo")
    with instep.join({}, id, batch=1, timeout=25) as job:
        log("joined", worker=job.worker)
        for step in job.steps():
            if step.number > 3 and host_name() == "host-0" and job.process == 1 and first_to("hang"):
                strike("hang")
            total = torch.tensor([job.process])
            torch.distributed.all_reduce(total)
            assert total == 1
            time.sleep(0.1)
            if step.commit():
                log("receipt", worker=job.worker)


def test_a_group_that_hangs_in_a_collective_is_killed_and_meets_anew(cluster):
    cluster.coordinator(min_workers=2)
    host, _ = (cluster.host(hang_in_all_reduce, processes=2, restarts=1) for _ in range(2))
    cluster.wait_events("joined", 4, timeout=120)
    cluster.operate("resize", "--min-workers", 1)
    joined = cluster.wait_events("joined", 4, host=host.name, timeout=200)
    assert "it has stayed in one step" in host.output() and all(is_gone(each.pid) for each in joined[:2])
    cluster.wait_events("receipt", worker=joined[-1].worker)


@pytest.mark.parametrize("to", ["a follower", "the host", "all"])
def test_a_notice_to_any_process_takes_the_group_out_after_its_step(cluster, to):
    host, _ = start(cluster, restarts=0)
    cluster.wait_committed(3)
    pids = {each.process: each.pid for each in cluster.events("joined", host=host.name)}
    for pid in {"a follower": [pids[2]], "the host": [host.pid], "all": [*pids.values(), host.pid]}[to]:
        os.kill(pid, signal.SIGTERM)
    cluster.finish(host)
    ends = cluster.events("end", outcome="preempted")
    assert len(ends) == 3 and all(end.w == ends[0].w for end in ends)
    assert "has exited" not in cluster.coordinators[0].output()
    stop_and_check(cluster, processes=2)


def test_ctrl_c_ends_every_process(cluster):
    host = cluster.host(train, processes=3)
    cluster.wait_events("receipt")
    os.kill(host.pid, signal.SIGINT)
    assert host.wait() == 130
    wait_until(lambda: all(is_gone(each.pid) for each in cluster.events("joined")), "the processes to end")


def give_up_once(how, victim):
    state = {"sum": 0}

    def apply(update):
        state["sum"] += int(update["x"])

    with instep.join(state, apply, batch=1) as job:
        is_first_try = True
        for step in job.steps(3):
            gives_up = step.number == 2 and is_first_try
            is_first_try &= not gives_up
            if gives_up and job.process == victim:
                if "abort" in how:
                    step.abort()
                if "advance" not in how:
                    continue
            else:
                handle = step.submit("x", 1000 if gives_up else 1, "sum")
                if gives_up and "wait" in how:
                    with pytest.raises(instep.Refused):
                        handle.wait()
            assert step.advance() != gives_up and isinstance(step.refusal, instep.Refused) == gives_up
        log("end", sum=state["sum"])


@pytest.mark.parametrize("victim", [0, 2])
@pytest.mark.parametrize("how", ["abort", "abort, advance", "continue", "abort, wait"])
def test_a_step_that_one_process_gives_up_is_refused_in_all(cluster, how, victim):
    cluster.finish(cluster.host(give_up_once, args={"how": how, "victim": victim}, processes=3))
    assert [end.sum for end in cluster.events("end")] == [9] * 3


def make_mistake(mistake):
    state, process = {"w": np.zeros(4), "rate": 0.5}, _native.place_in_group()[0]

    def apply(update):
        state["w"] += 1 + (mistake == "apply" and update.step == 2 and process == 1)
        state["rate"] *= 1 + (mistake == "scalar" and update.step == 2 and process == 1)

    with instep.join(state, apply, batch=1 + (mistake == "batch" and process == 1)) as job:
        for step in job.steps(5):
            kind = mistake if (step.number, process) == (3, 1) else None
            if kind != "missing":
                step.submit("x", np.zeros(3 if kind == "shape" else 2), "sum" if kind == "op" else "mean")
            start = 2 * process + {"gap": 1, "overlap": -1}.get(kind, 0)
            step.buffer("y", 6, part=range(start, 2 * process + 2)).submit()
            state["w"][0] += kind == "loop"
            if kind == "flush":
                job.flush()
            if receipt := step.commit():
                log("receipt", step=receipt.step)


@pytest.mark.parametrize(
    ("mistake", "words", "code"),
    [
        ("missing", 'differ in "x": it was submitted by processes 0 and 2, and not by process 1', 1),
        ("shape", 'differ in "x": process', 1),
        ("op", "for a sum", 1),
        ("gap", 'parts of "y" are [0..2, 3..4, 4..6]', 1),
        ("overlap", 'parts of "y" are [0..2, 1..4, 4..6]', 1),
        ("flush", "processes 0 and 2 are in `commit`, while process 1 is in `flush`", 1),
        ("batch", "are in join(batch=1), while process 1 is in join(batch=2)", 1),
        ("apply", 'the states of processes 0 and 1 of this worker differ in "w"', 1),
        ("scalar", '["rate",0.5]', 1),
        ("loop", 'differ in "w", which the loop has changed', 3),
    ],
)
def test_processes_that_differ_get_an_error_before_the_step_is_committed(cluster, mistake, words, code):
    host = cluster.host(make_mistake, args={"mistake": mistake}, processes=3)
    assert host.wait() == code
    assert words in host.output()
    assert all(receipt.step < 3 for receipt in cluster.events("receipt"))


def end_before_joining(code):
    if _native.place_in_group()[0] == 1:
        sys.exit(code)
    instep.join({}, id, batch=1, timeout=3)


@pytest.mark.parametrize(("code", "words"), [(7, "failed with exit status: 7"), (0, "3 s for process 1")])
def test_nobody_waits_for_good_for_a_process_that_never_joins(cluster, code, words):
    host = cluster.host(end_before_joining, args={"code": code}, processes=2)
    assert host.wait() == 1 and words in host.output()


def use_what_has_no_groups(what):
    import torch

    import instep.torch

    model = torch.nn.Linear(2, 2)
    optimizer = torch.optim.SGD(model.parameters())
    if what == "local_steps=":
        instep.torch.join(model, optimizer, batch=1, local_steps=2, outer_optimizer=torch.optim.SGD)
    elif what == "InstepStrategy":
        import instep.lightning

        instep.lightning.InstepStrategy()
    else:
        import instep.transformers

        instep.transformers.Trainer(model)


@pytest.mark.parametrize("what", ["local_steps=", "InstepStrategy", "instep.transformers.Trainer"])
def test_diloco_and_the_trainers_refuse_a_group(cluster, what):
    host = cluster.host(use_what_has_no_groups, args={"what": what}, processes=2)
    assert host.wait(200) == 1
    assert f"UsageError: {what} doesn't work in a worker of several processes" in host.output()
