"""Runs a worker in the test's own process, under a real host. A new process takes seconds to import PyTorch."""

import contextlib
import gc
import os
import uuid
from unittest import mock

import instep
from harness import INSTEP, wait_until


class Killed(BaseException):
    """A worker that ends with an exception drops out without a snapshot, like one that is killed."""


def run_here(cluster, program, args=None, *, folder="job", env=None):
    """Returns the program's result, or `None` if it has raised `Killed`. The next call resumes the job."""
    name = f"attached-{uuid.uuid4().hex[:12]}"
    command = [INSTEP, "run", "--workers", "1", "--dir", str(cluster.dir / folder), "--attach", f"@{name}"]
    host = cluster.spawn(name, command)
    variables = {"INSTEP_AGENT": f"@{name}", "HARNESS_DIR": str(cluster.dir), "HARNESS_HOST": name, "LOCAL_RANK": "0"}
    try:
        wait_until(lambda: _is_listening(name), "the host's socket")
        with mock.patch.dict(os.environ, variables | (env or {})), _no_job_stays_open():
            return program(**args or {})
    except Killed:
        return None
    finally:
        host.kill()
        instep._rejoining._finished_with.clear()
        instep._sampling.board.begin_job()


@contextlib.contextmanager
def _no_job_stays_open():
    """A worker kills itself when its agent is gone. Here that would end pytest without a word, perhaps a test later."""
    os.environ.pop("INSTEP_WORKER", None)
    try:
        yield
    finally:
        if is_open := "INSTEP_WORKER" in os.environ:
            for job in [each for each in gc.get_objects() if type(each) is instep.Job]:
                job._close(leave=False)
    assert not is_open, "the program has left its job open"


def _is_listening(name):
    with open("/proc/net/unix", errors="replace") as sockets:
        return name in sockets.read()
