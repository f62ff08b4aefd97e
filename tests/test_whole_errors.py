"""A host's workers share their stderr, so an error must take one write, or it is mixed with the others'."""

import socket
import subprocess
import sys

import pytest

import instep
from harness.cluster import INSTEP, command_for


def writes_to_stderr(cluster, command, env=None):
    """Runs a command that fails. Its stderr is a socket that keeps the bounds between writes."""
    reader, writer = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with reader:
        with writer:
            process = subprocess.Popen(command, stderr=writer, env=cluster.env | (env or {}), cwd=cluster.dir)
        reader.settimeout(120)
        writes = [write.decode() for write in iter(lambda: reader.recv(1 << 16), b"")]
    assert process.wait() != 0
    return writes


def fail(place, has_own_hook=False):
    if has_own_hook:
        sys.excepthook = lambda *_: sys.stderr.write("the program's own report\n")
    with instep.join({}, lambda update: None, batch=0 if place == "join" else 1) as job:
        for _ in job.steps():
            raise instep.UsageError("the loop has failed")


@pytest.mark.parametrize("unbuffered", ["", "1"])
@pytest.mark.parametrize("place", ["join", "loop"])
def test_an_uncaught_error_of_a_worker_takes_one_write(cluster, place, unbuffered):
    writes = writes_to_stderr(cluster, command_for(fail, {"place": place}), {"PYTHONUNBUFFERED": unbuffered})
    (traceback,) = [write for write in writes if "Traceback" in write]
    assert traceback.splitlines()[-1].startswith("instep._errors.UsageError: ")
    assert traceback.endswith("\n")


def test_the_programs_own_excepthook_is_left_alone(cluster):
    writes = writes_to_stderr(cluster, command_for(fail, {"place": "loop", "has_own_hook": True}))
    assert "the program's own report\n" in writes
    assert "Traceback" not in "".join(writes)


def test_a_line_of_a_command_takes_one_write(cluster):
    writes = writes_to_stderr(cluster, [INSTEP, "init", "--join", cluster.free_address(), "--timeout", "1"])
    assert writes
    assert all(write.endswith("\n") and write.strip() for write in writes)
