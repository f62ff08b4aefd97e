"""The log never stops the job, and other users of the machine can neither fill it nor read a temporary job."""

import contextlib
import os
import signal
import socket
import stat

import pytest

import instep
from harness import log, wait_until
from harness.cluster import INSTEP, command_for

NOBODY = 65534


def train():
    with instep.join({}, id, batch=1) as job:
        log("joined", socket=os.environ.get("INSTEP_AGENT"))
        for step in job.steps():
            step.submit("t", 1)
            step.commit()


@pytest.mark.parametrize("launcher", [[], [INSTEP, "run", "--workers", "1", "--"]], ids=["by itself", "instep run"])
def test_a_temporary_directory_is_private(cluster, launcher):
    shared = cluster.dir / "tmp"
    shared.mkdir()
    command = ["sh", "-c", 'umask 022; exec "$@"', "sh", *launcher, *command_for(train)]
    cluster.spawn("job", command, {"TMPDIR": str(shared)})
    cluster.wait_events("joined")
    assert [stat.S_IMODE(folder.stat().st_mode) for folder in shared.iterdir()] == [0o700]


@pytest.mark.parametrize("level", ["", "verbose"])
def test_errors_are_logged_whatever_the_level(cluster, level):
    host = cluster.host(["false"], env={"INSTEP_LOG": level})
    assert host.wait() == 1
    assert "failed with exit status: 1" in host.output()


def test_a_full_log_pipe_stops_neither_the_job_nor_the_exit(cluster):
    path = cluster.dir / "pipe"
    os.mkfifo(path)
    with open(os.open(path, os.O_RDWR | os.O_NONBLOCK), "wb", buffering=0) as pipe:
        while pipe.write(b"\n"):
            pass
        run = [INSTEP, "run", "--workers", "1", "--dir", str(cluster.dir / "job"), "--", *command_for(train)]
        host = cluster.spawn("job", ["sh", "-c", f'exec "$@" 2>{path}', "sh", *run])
        os.kill(cluster.wait_events("joined", timeout=30)[0].pid, signal.SIGKILL)
        cluster.wait_events("joined", 2)
        host.terminate()
        assert host.wait(60) == 0


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as a second user")
@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_another_user_cannot_fill_the_log_through_the_workers_socket(cluster):
    host = cluster.host(train)
    address = "\0" + cluster.wait_events("joined")[0].socket.removeprefix("@")
    if not (child := os.fork()):
        with contextlib.suppress(BaseException):
            os.setuid(NOBODY)
            for _ in range(200):
                with socket.socket(socket.AF_UNIX) as connection:
                    connection.connect(address)
                    connection.recv(1)
        os._exit(0)
    os.waitpid(child, 0)
    wait_until(lambda: "turned a local process away" in host.output(), "a warning")
    assert host.output().count("turned a local process away") < 20


@pytest.mark.parametrize(
    "url",
    [
        "s3://key:hunter2@bucket/job",
        "s3://key:hunter2/more@bucket",
        "s3://key:12/hunter2@bucket",
        "s3://bucket?aws_endpoint=http://key:hunter2@[::1]:1",
    ],
)
def test_a_password_in_a_stores_url_is_refused_without_being_repeated(cluster, url):
    # If the URL were accepted, a client without these would look for keys and a server beyond this machine.
    endpoint = f"http://{cluster.free_address()}"
    cluster.env |= {"AWS_ENDPOINT": endpoint, "AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "secret"}
    result = cluster.command("export", "--store", url, "--out", cluster.dir / "model")
    assert result.returncode == 1 and "a user or a password" in result.stderr and "hunter2" not in result.stderr


@pytest.mark.parametrize(
    ("path", "options"),
    [
        # The user is `127.0.0.1`, and the password `1/hunter2`.
        ("/hunter2@127.0.0.1:2", ""),
        ("/?token=hunter2", ""),
        ("", "?aws_secret_access_key=a&hunter2"),
        ("", "?aws_secret_access_key:hunter2"),
    ],
)
def test_nor_is_a_secret_that_looks_like_another_part_of_a_url(cluster, path, options):
    keys = {"AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "secret"}
    cluster.env |= keys | {"AWS_ENDPOINT": f"http://127.0.0.1:1{path}"}
    result = cluster.command("export", "--store", f"s3://bucket/job{options}", "--out", cluster.dir / "model")
    assert result.returncode == 1 and "is wrong" in result.stderr and "hunter2" not in result.stderr, result.stderr
