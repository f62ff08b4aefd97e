"""What schedulers and containers do to a host: signals to every process, exit codes, and the duties of pid 1."""

import multiprocessing
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

import instep
from harness import INSTEP, await_flag, flagged, log, wait_until
from harness.namespaces import OWN_PROCESSES, require_namespaces

REQUEUE = 75


def train(work=lambda: time.sleep(0.05), loops=(None,), pause=None):
    with instep.join({}, id, batch=1, on_commit=lambda receipt: log("receipt", step=receipt.step)) as job:
        for until in loops:
            for step in job.steps(until):
                work()
                step.advance()
            if pause:
                log(pause)
                await_flag("go on")
    log("ended", outcome=job.outcome)


def outcomes(cluster):
    return [event.outcome for event in cluster.events("ended")]


def train_with_a_pool():
    with multiprocessing.get_context("fork").Pool(1) as pool:
        first = pool.apply(os.getpid)
        train(lambda: pool.apply_async(time.sleep, [0.05]).get(30))
        assert pool.apply_async(os.getpid).get(30) == first


def train_with_a_command():
    train(lambda: subprocess.run(["sleep", "0.3"], check=True))


@pytest.mark.parametrize(
    ("name", "program"),
    [("SIGTERM", train_with_a_pool), *((name, train_with_a_command) for name in ("SIGUSR1", "SIGUSR2", "SIGHUP"))],
)
def test_a_signal_to_every_process_is_a_notice(cluster, name, program):
    host = cluster.host(program, 2, min_workers=2, exit_code_on_notice=REQUEUE)
    cluster.wait_events("receipt", 4)
    os.killpg(host.pid, getattr(signal, name))
    assert host.wait() == REQUEUE and outcomes(cluster) == ["preempted"] * 2


POOL = """
import multiprocessing, os, time, instep
from harness import log

if __name__ == "__main__":
    context = multiprocessing.get_context(os.environ["START_METHOD"])
    with context.Pool(1) as pool:
        first = pool.apply(os.getpid)
        with instep.join({}, id, batch=1) as job:
            for step in job.steps():
                log("step")
                pool.apply_async(time.sleep, [0.05]).get(30)
                step.advance()
        assert pool.apply_async(os.getpid).get(30) == first
        # The program's own SIGTERM, at the end of this block, must end the child all the same.
        pool.apply_async(time.sleep, [1000]).wait(0.5)
    log("ended", outcome=job.outcome)
"""


@pytest.mark.parametrize("method", ["spawn", "forkserver"])
def test_spawned_processes_outlive_a_notice_to_every_process(cluster, method):
    (cluster.dir / "train.py").write_text(POOL)
    host = cluster.host(
        cluster.dir / "train.py", env={"PYTHONPATH": str(Path(__file__).parent), "START_METHOD": method}
    )
    cluster.wait_events("step", 2)
    os.killpg(host.pid, signal.SIGTERM)
    assert host.wait() == 0 and outcomes(cluster) == ["preempted"]


LOADERS = """
import time, torch, instep.torch
from harness import log

if __name__ == "__main__":
    data, model = torch.randn(64, 2), torch.nn.Linear(2, 1)
    other = torch.utils.data.DataLoader(data, 64, num_workers=1, persistent_workers=True)
    list(other)
    with instep.torch.join(model, torch.optim.SGD(model.parameters()), batch=2) as job:
        sampler = instep.torch.Sampler(job, len(data))
        loader = torch.utils.data.DataLoader(
            data, batch_sampler=sampler, num_workers=1, multiprocessing_context="spawn"
        )
        for step, batch in sampler.steps(loader):
            log("step")
            time.sleep(0.5)
            model(batch).sum().backward()
            step.advance()
    list(other)
    log("ended", outcome=job.outcome)
"""


def test_data_loaders_outlive_a_notice_to_every_process(cluster):
    (cluster.dir / "train.py").write_text(LOADERS)
    host = cluster.host(cluster.dir / "train.py", env={"PYTHONPATH": str(Path(__file__).parent)})
    cluster.wait_events("step", 2, timeout=200)
    os.killpg(host.pid, signal.SIGTERM)
    assert host.wait() == 0 and outcomes(cluster) == ["preempted"] and "Error" not in host.output()


def start_slowly():
    log("started")
    await_flag("never")


def test_a_worker_that_dies_of_the_notice_before_it_joins_has_not_failed(cluster):
    host = cluster.host(start_slowly, 2, exit_code_on_notice=REQUEUE)
    cluster.wait_events("started", 2)
    os.killpg(host.pid, signal.SIGTERM)
    assert host.wait() == REQUEUE and "failed" not in host.output()


def test_a_hangup_is_no_notice_under_nohup(cluster):
    host = cluster.host(train, wrapper=("nohup",))
    cluster.wait_events("receipt")
    os.killpg(host.pid, signal.SIGHUP)
    cluster.wait_events("receipt", len(cluster.events("receipt")) + 20)
    assert "got notice" not in host.output()


@pytest.mark.parametrize(("loops", "code", "outcome"), [((3,), 0, "finished"), ((3, None), REQUEUE, "preempted")])
def test_the_exit_code_says_whether_the_program_had_more_to_do(cluster, loops, code, outcome):
    host = cluster.host(train, args={"loops": loops, "pause": "evaluates"}, exit_code_on_notice=REQUEUE)
    cluster.wait_events("evaluates")
    host.terminate()
    wait_until(lambda: "got notice" in host.output(), "the notice")
    cluster.flag("go on")
    assert (host.wait(), outcomes(cluster)) == (code, [outcome])


def fail_when_told():
    def work():
        if flagged("hold"):
            log("held")
            await_flag("fail")
            raise OSError("the data server has had a notice too")

    train(work)


@pytest.mark.parametrize(("has_notice", "code"), [(True, REQUEUE), (False, 1)])
def test_only_a_failure_after_the_notice_counts_as_a_preemption(cluster, has_notice, code):
    host = cluster.host(fail_when_told, exit_code_on_notice=REQUEUE)
    cluster.wait_events("receipt")
    cluster.flag("hold")
    cluster.wait_events("held")
    if has_notice:
        host.terminate()
        wait_until(lambda: "got notice" in host.output(), "the notice")
    cluster.flag("fail")
    assert host.wait() == code


def test_a_coordinator_that_shares_the_notice_commits_the_hosts_last_steps(cluster):
    coordinator = cluster.coordinator(store=cluster.store())
    host = cluster.host(hold_a_step)
    held = cluster.wait_events("held")[0].step
    host.terminate()
    cluster.wait_status(lambda status: status["hosts"][0]["has_notice"], "the host's notice")
    os.kill(coordinator.pid, signal.SIGUSR1)
    coordinator.terminate()
    time.sleep(1.5)
    cluster.flag("go on")
    assert (host.wait(), coordinator.wait()) == (0, 0) and cluster.events("receipt")[-1].step >= held


def hold_a_step():
    with instep.join({}, id, batch=1, on_commit=lambda receipt: log("receipt", step=receipt.step)) as job:
        for step in job.steps():
            if step.number == 5:
                log("held", step=step.number)
                await_flag("go on")
            step.advance()


def leave_an_orphan():
    orphan = subprocess.run(["sh", "-c", "sleep 0.1 >&- & echo $!"], stdout=subprocess.PIPE, text=True, check=True)
    wait_until(lambda: not Path("/proc", orphan.stdout.strip()).exists(), "the orphan to be reaped", 30)
    train()


def test_a_containers_first_process_reaps_orphans_and_obeys_a_notice(cluster):
    require_namespaces()
    container = cluster.host(leave_an_orphan, wrapper=OWN_PROCESSES, exit_code_on_notice=REQUEUE)
    cluster.wait_events("receipt")
    os.kill(container.children()[0], signal.SIGTERM)
    assert container.wait() == REQUEUE and outcomes(cluster) == ["preempted"]


def test_a_command_without_a_handler_obeys_sigterm_as_a_containers_first_process(cluster):
    require_namespaces()
    command = [*OWN_PROCESSES, INSTEP, "init", "--join", cluster.free_address(), "--timeout", "200"]
    container = cluster.spawn("init", command)
    wait_until(container.output, "its first line")
    os.kill(container.children()[0], signal.SIGTERM)
    assert container.wait(60) == 128 + signal.SIGTERM


def test_a_worker_is_killed_before_its_agent_when_memory_runs_out(cluster):
    host = cluster.host(train)
    worker = cluster.wait_events("receipt")[0].pid
    agents, workers = (int(Path(f"/proc/{pid}/oom_score_adj").read_text()) for pid in (host.pid, worker))
    assert workers > agents or abs(agents) == 1000
