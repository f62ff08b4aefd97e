"""The fork servers, from which most of the tests' PyTorch workers start."""

import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

import warm
from harness import wait_until

TELL = """
import torch
import json, os, sys, neighbour
print(json.dumps({
    "pid": os.getpid(), "parent": os.getppid(), "hash": hash("a"), "draw": torch.rand(1).item(),
    "value": neighbour.VALUE, "variable": os.environ.get("VARIABLE"), "arguments": sys.argv[1:], "folder": os.getcwd(),
}), flush=True)
sys.stdin.read()
sys.exit(7)
"""


@pytest.fixture
def program(tmp_path, monkeypatch):
    monkeypatch.delenv(warm.VARIABLE)
    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1")
    (tmp_path / "neighbour.py").write_text("VALUE = 1")
    (tmp_path / "tell.py").write_text(TELL)
    return tmp_path / "tell.py"


def start(program, *arguments, **variables):
    command = [*warm.python_for(program), program, *arguments]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    client = subprocess.Popen(command, cwd=program.parent, env=os.environ | variables, **pipes)
    return client, json.loads(client.stdout.readline())


def has_ended(pid):
    try:
        return psutil.Process(pid).status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def test_a_fork_runs_the_present_code_and_ends_like_a_new_interpreter(program):
    with warm.servers():
        first, one = start(program, "a", VARIABLE="x")
        second, two = start(program)
        (program.parent / "neighbour.py").write_text("VALUE = 2")
        third, three = start(program)
        assert warm.forks() == {first.pid: one["pid"], second.pid: two["pid"], third.pid: three["pid"]}
        assert (one["arguments"], one["folder"], one["parent"]) == (["a"], str(program.parent), os.getpid())
        assert [(told["variable"], told["value"]) for told in (one, three)] == [("x", 1), (None, 2)]
        assert one["hash"] == three["hash"] != two["hash"]
        assert one["draw"] != three["draw"]

        first.stdin.close()
        second.terminate()
        os.kill(three["pid"], signal.SIGSTOP)
        third.kill()
        assert [client.wait(60) for client in (first, second, third)] == [7, -signal.SIGTERM, -signal.SIGKILL]
        wait_until(lambda: has_ended(three["pid"]), "the paused fork to die with its client")


def test_no_process_outlives_a_run_that_is_killed(program):
    own = f"""
import subprocess, sys, time, pathlib, warm
with warm.servers():
    subprocess.Popen([*warm.python_for(pathlib.Path({str(program)!r})), {str(program)!r}])
    time.sleep(600)
"""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", own], cwd=Path(__file__).parent, **pipes) as owner:
        fork = psutil.Process(json.loads(owner.stdout.readline())["pid"])
        pids = [fork.pid, fork.ppid(), psutil.Process(owner.pid).children()[0].pid]
        folder = fork.environ()[warm.VARIABLE]
        owner.kill()
        assert len(set(pids)) == 3
        wait_until(lambda: all(map(has_ended, pids)), "the fork, the server and the client to end")
    shutil.rmtree(folder)


@pytest.mark.parametrize("source", ["import numpy", "import os\nos.environ['MKL_CBWR'] = 'AUTO'\nimport torch"])
def test_a_program_that_does_not_begin_by_importing_pytorch_starts_cold(program, source):
    program.write_text(source)
    with warm.servers():
        assert warm.python_for(program) == [sys.executable]
