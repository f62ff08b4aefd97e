"""An export holds only a few slices in memory, fetches only those that it needs, and leaves no draft behind."""

import contextlib
import fcntl
import os
import pty
import shutil
import subprocess
import sys

import numpy as np
import pytest
from safetensors.numpy import load_file

import instep
from harness import INSTEP, Cluster

pytestmark = pytest.mark.xdist_group("large export")

MIB = 1 << 20

MEASURE = """
import resource, subprocess, sys
subprocess.run(sys.argv[1:], check=True)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss, open("/proc/self/io").read().split()[1])
"""


def make_state():
    model = {"odd": np.arange(7, dtype=np.uint8), "none": np.zeros(0), "w": np.arange(5 * MIB + 1, dtype=np.int32)}
    return {"moments": np.arange(60 * MIB), "model": model}


def train():
    with instep.join(make_state(), id, batch=1) as job:
        for step in job.steps(1):
            step.commit()


@pytest.fixture(scope="module")
def export(tmp_path_factory):
    """The command that exports a state of 500 MiB."""
    with Cluster(tmp_path_factory.mktemp("large")) as cluster:
        cluster.finish(cluster.host(train, store=cluster.store()))
    yield [INSTEP, "export", "--store", cluster.store(), "--out", "state.safetensors"]
    shutil.rmtree(cluster.dir)


def measure(command, cwd):
    """Returns the command's peak memory and what it has read, in MiB."""
    kib, read = subprocess.check_output([sys.executable, "-c", MEASURE, *command], cwd=cwd).split()
    return int(kib) / 1024, int(read) / MIB


def test_the_state_is_never_in_memory_whole(export, tmp_path):
    peak, read = measure(export, tmp_path)
    assert peak < 350 and read >= 500
    state, found = make_state(), load_file(tmp_path / "state.safetensors")
    expected = {"moments": state["moments"]} | {f"model/{name}": array for name, array in state["model"].items()}
    assert found.keys() == expected.keys() and all(np.array_equal(found[name], expected[name]) for name in found)


def test_the_weights_are_exported_without_reading_the_moments(export, tmp_path):
    assert measure([*export, "--weights"], tmp_path)[1] < 100
    np.testing.assert_equal(load_file(tmp_path / "state.safetensors"), make_state()["model"])


def test_a_write_that_fails_half_way_leaves_the_old_file_and_no_draft(export, tmp_path):
    (tmp_path / "state.safetensors").write_text("old")
    limited = ["sh", "-c", 'trap "" XFSZ; ulimit -f 100000; exec "$@"', "sh", *export]
    result = subprocess.run(limited, cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode == 1 and "can't write state.safetensors" in result.stderr
    assert [file.read_text() for file in tmp_path.iterdir()] == ["old"]


def test_the_draft_of_a_killed_export_is_removed_and_that_of_a_running_one_is_not(export, tmp_path):
    killed, running = (tmp_path / f".instep-export-state.safetensors-{name}" for name in ("killed", "running"))
    killed.touch()
    with running.open("w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        subprocess.run([*export, "--weights"], cwd=tmp_path, check=True)
    assert set(tmp_path.iterdir()) == {running, tmp_path / "state.safetensors"}


def test_a_terminal_shows_the_progress(export, tmp_path):
    screen, terminal = pty.openpty()
    with subprocess.Popen([*export, "--weights"], cwd=tmp_path, stderr=terminal, env={"TERM": "xterm"}):
        os.close(terminal)
        shown = b""
        with contextlib.suppress(OSError), open(screen, "rb", buffering=0) as output:
            while text := output.read(4096):
                shown += text
    assert b" of 20.00 MiB" in shown and b"exported step 1" in shown
