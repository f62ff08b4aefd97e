"""Every wait has a deadline, says what it waits for, lets other threads run and answers Ctrl-C. Misuse is explained."""

import os
import shutil
import signal
import subprocess
import threading
import time

import numpy as np
import pytest

import instep
from harness import INSTEP, host_name, log, wait_until
from harness.cluster import command_for

WAITS = ["join", "next step", "wait", "commit"]


def get_stuck(where, timeout):
    """host-0 blocks in the given call: for want of a coordinator, of a second worker, or of that worker's tensor."""

    def tick():
        while True:
            time.sleep(0.1)
            log("tick")

    try:
        threading.Thread(target=tick, daemon=True).start()
        log("started")
        with instep.join({}, id, batch=1, timeout=timeout) as job:
            for step in job.steps():
                log("offered")
                time.sleep(600 if host_name() == "host-1" else 0)
                handle = step.submit("lonely", 1)
                if where == "wait":
                    handle.wait()
                step.commit()
    except (KeyboardInterrupt, instep.Unreachable) as error:
        log("raised", type=type(error).__name__, message=str(error))


def start_stuck(cluster, where, timeout):
    args = {"where": where, "timeout": timeout}
    if where == "join":
        return cluster.host(get_stuck, args=args, join=cluster.free_address()), cluster.wait_events("started")[0]
    cluster.coordinator(min_workers=2, patience=600)
    host = cluster.host(get_stuck, args=args)
    if where == "next step":
        return host, cluster.wait_events("started")[0]
    cluster.host(get_stuck, args=args | {"timeout": 600})
    return host, cluster.wait_events("offered", host=host.name)[0]


@pytest.mark.parametrize("where", WAITS)
def test_a_wait_speaks_up_lets_threads_run_and_answers_ctrl_c(cluster, where):
    host, stuck = start_stuck(cluster, where, timeout=600)
    wait_until(lambda: host.output().count("waiting for") >= 2, "two reminders", timeout=30)
    ticks = len(cluster.events("tick", pid=stuck.pid))
    cluster.wait_events("tick", ticks + 5, timeout=10, pid=stuck.pid)
    sent = time.monotonic()
    os.kill(stuck.pid, signal.SIGINT)
    (raised,) = cluster.wait_events("raised", pid=stuck.pid)
    assert raised.type == "KeyboardInterrupt" and raised.time - sent < 2


# It allows only 0.5 s between the start of the timeout and the worker's record of it.
@pytest.mark.own_cores
@pytest.mark.parametrize("where", WAITS)
def test_a_wait_ends_at_its_timeout_with_the_reason(cluster, where):
    _, stuck = start_stuck(cluster, where, timeout=5)
    (raised,) = cluster.wait_events("raised", pid=stuck.pid)
    assert raised.type == "Unreachable" and 4.5 < raised.time - stuck.time < 12
    assert {"join": "coordinator", "next step": "worker"}.get(where, "rank") in raised.message


def test_workers_die_with_their_agent(cluster):
    host, stuck = start_stuck(cluster, "commit", timeout=600)
    os.kill(host.pid, signal.SIGKILL)

    def dead():
        try:
            with open(f"/proc/{stuck.pid}/stat") as stat:
                return stat.read().rpartition(")")[2].split()[0] == "Z"
        except OSError:
            return True

    wait_until(dead, "the worker to end", timeout=10)


@pytest.mark.parametrize(
    ("arguments", "mention"),
    [
        (["run", "--no-such-flag"], "--no-such-flag"),
        (["run", "--workers", "many", "--", "true"], "--workers"),
        (["run", "--workers", "0", "--", "true"], "--workers"),
        (["run", "--workers", "1", "--dir", "DIR", "--", "no-such-program"], "no-such-program"),
        (["coordinator", "--listen", "nowhere", "--dir", "DIR"], "nowhere"),
        (["coordinator", "--listen", "127.0.0.1:0", "--dir", "/proc/none"], "/proc/none"),
        (["coordinator", "--listen", "127.0.0.1:0", "--dir", "DIR", "--store", "ftp://x"], "ftp"),
        (["status", "--join", "127.0.0.1:1"], "127.0.0.1:1"),
    ],
    ids=lambda value: " ".join(value) if isinstance(value, list) else "",
)
def test_a_bad_command_line_is_explained(cluster, arguments, mention):
    result = cluster.command(*[cluster.dir / "data" if argument == "DIR" else argument for argument in arguments])
    assert result.returncode > 0 and mention in result.stderr and "panicked" not in result.stderr


def test_a_directory_serves_one_process_at_a_time(cluster):
    host, _ = start_stuck(cluster, "next step", timeout=600)
    result = cluster.command("run", "--join", cluster.addresses(), "--workers", 1, "--dir", host.dir, "--", "true")
    assert result.returncode > 0 and str(host.dir) in result.stderr


def submit_128_mib():
    with instep.join({}, lambda update: log("summed", right=bool(update["t"].all())), batch=1) as job:
        for step in job.steps(until=1):
            step.submit("t", np.ones(2**24))
            step.commit()


def test_a_small_dev_shm_is_no_obstacle(cluster):
    private = ["unshare", "--user", "--map-root-user", "--mount"]
    if not shutil.which("unshare") or subprocess.run([*private, "true"], check=False).returncode:
        pytest.skip("a small /dev/shm needs a mount namespace")
    shrink = ["sh", "-c", 'mount -t tmpfs -o size=16m tmpfs /dev/shm && exec "$@"', "sh"]
    run = [INSTEP, "run", "--workers", "1", "--dir", str(cluster.dir / "job"), "--"]
    cluster.finish(cluster.spawn("host", [*private, *shrink, *run, *command_for(submit_128_mib)]))
    assert cluster.events("summed", right=True)
