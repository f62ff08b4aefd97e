"""Data in an older format is refused with one clear error, and left as it is.

`data/format-2.tar.xz` has the `--dir` and the store of a job of three steps, as commit 17b4704 saved them.
"""

import re
import shutil
import socket
import tarfile
from pathlib import Path

import pytest

import instep
from chronicle import start, step_on
from harness import INSTEP, wait_until
from harness.cluster import ROOT

REFUSAL = "was saved by another version of instep"


@pytest.fixture
def old(cluster) -> Path:
    with tarfile.open(Path(__file__).parent / "data/format-2.tar.xz") as archive:
        archive.extractall(cluster.dir / "old", filter="data")
    return cluster.dir / "old"


def contents(folder: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def assert_refused(code: int, output: str) -> None:
    assert code == 1 and output.count(REFUSAL) == 1 and "that version's `instep export`" in output, output


@pytest.mark.parametrize("lost", ["nothing", "ledger", "records"])
def test_a_directory_is_refused_by_every_command_and_left_as_it_is(cluster, old, lost):
    run = old / "run"
    if lost == "ledger":
        shutil.rmtree(run / "ledger")
    if lost == "records":
        for path in (run / "pieces").iterdir():
            if not path.name.startswith(("log-", "snapshot-")):
                path.unlink()
    before = contents(old)
    for command in [
        ["run", "--workers", 1, "--dir", run, "--", "true"],
        ["run", "--workers", 1, "--dir", run, "--join", cluster.free_address(), "--", "true"],
        ["recover", "--dir", run, "--accept-data-loss", "--timeout", 30],
        ["export", "--dir", run, "--out", old / "model.safetensors"],
    ]:
        result = cluster.command(*command)
        assert_refused(result.returncode, result.stderr)
    assert contents(old) == before


def test_a_ledger_is_refused_each_time_and_not_moved_aside(cluster, old):
    for _ in range(2):
        coordinator = cluster.coordinator(dir=old / "run", init=False)
        assert_refused(coordinator.wait(), coordinator.output())
    assert not list(old.glob("run/ledger/*corrupt*"))


def test_a_store_is_refused_by_a_coordinator_and_an_export(cluster, old):
    store, before = (old / "store").as_uri(), contents(old)
    coordinator = cluster.coordinator(store=store, init=False)
    assert_refused(coordinator.wait(), coordinator.output())
    result = cluster.command("export", "--store", store, "--out", old / "model.safetensors")
    assert_refused(result.returncode, result.stderr)
    assert contents(old) == before


def test_a_job_refuses_to_move_to_such_a_store_and_goes_on(cluster, old):
    before = contents(old)
    start(cluster, 1, 1)
    result = cluster.attempt("store", (old / "store").as_uri(), "--timeout", 30)
    assert_refused(result.returncode, result.stderr)
    step_on(cluster)
    assert contents(old) == before


def test_an_agent_is_not_of_the_version_that_an_older_worker_accepts(cluster):
    """The agent's first message begins with its version, after the length of that. A worker of 17b4704 takes 0.1.0."""
    path = str(cluster.dir / "socket")
    cluster.spawn("agent", [INSTEP, "run", "--workers", "1", "--dir", str(cluster.dir / "job"), "--attach", path])
    with socket.socket(socket.AF_UNIX) as worker:
        wait_until(lambda: worker.connect_ex(path) == 0, "the agent's socket")
        message = worker.recv(256)
    assert message and not message.startswith(b"\x050.1.0")


def test_the_command_the_package_and_the_agent_name_the_changelogs_newest_release(cluster):
    release = re.search(r"^## (\d\S*)$", (ROOT / "CHANGELOG.md").read_text(), re.MULTILINE)[1]
    assert cluster.command("--version").stdout.split()[1] == instep.__version__ == release
    path = str(cluster.dir / "socket")
    cluster.spawn("agent", [INSTEP, "run", "--workers", "1", "--dir", str(cluster.dir / "job"), "--attach", path])
    with socket.socket(socket.AF_UNIX) as worker:
        wait_until(lambda: worker.connect_ex(path) == 0, "the agent's socket")
        assert worker.recv(256)[1:].startswith(f"{release}/".encode())


@pytest.mark.parametrize("lost", ["nothing", "ledger"])
def test_so_is_the_data_of_format_3(cluster, lost):
    """`data/format-3.tar.xz` has a job of three steps as commit be907a1 saved it."""
    old = cluster.dir / "old"
    with tarfile.open(Path(__file__).parent / "data/format-3.tar.xz") as archive:
        archive.extractall(old, filter="data")
    if lost == "ledger":
        shutil.rmtree(old / "run/ledger")
    before = contents(old)
    for command in [
        ["run", "--workers", 1, "--dir", old / "run", "--", "true"],
        ["recover", "--dir", old / "run", "--accept-data-loss", "--timeout", 30],
        ["export", "--dir", old / "run", "--out", old / "model.safetensors"],
        ["export", "--store", (old / "store").as_uri(), "--out", old / "model.safetensors"],
    ]:
        result = cluster.command(*command)
        assert_refused(result.returncode, result.stderr)
    assert contents(old) == before
