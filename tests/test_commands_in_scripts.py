"""Commands as scripts use them: one after another, in pipes, with links, and under a shell's limits."""

import json
import os
import signal
import subprocess
import time

import pytest
from safetensors import safe_open

from chronicle import newest_receipt, step_on, train
from harness import INSTEP, wait_until

WORKLOAD = """
duration_s = 2
fleet = { hosts = 2, workers_per_host = 1 }
model = { tensors = 4, bytes = 4096 }
step = { compute_ms = 50 }
"""
RECORDS = {"store": "store/records/[0-9]*", "s3": "s3/bucket/job/records/[0-9]*"}


def exported_step(path) -> int:
    with safe_open(path, "np") as file:
        return int(file.metadata()["step"])


def run_unread(cluster, *arguments) -> int:
    """Runs a command whose output and errors go to a pipe that has no reader."""
    reader, writer = os.pipe()
    os.close(reader)
    with open(writer, "wb") as pipe:
        command = [INSTEP, *map(str, arguments)]
        return subprocess.run(command, env=cluster.env, stdout=pipe, stderr=pipe, timeout=120).returncode


@pytest.mark.parametrize("source", ["join", "dir", "store"])
def test_an_export_right_after_stop_has_the_last_step(cluster, source):
    store, model = cluster.store(), cluster.dir / "model"
    if source != "dir":
        cluster.coordinator(store=f"{store}?delay_ms=100")
    host = cluster.host(train, args={"ballast": 64 << 20})
    step_on(cluster, 3)
    job = ["--dir", host.dir] if source == "dir" else ["--join", cluster.addresses()]
    stop = cluster.command("stop", *job)
    export = cluster.command("export", "--out", model, *(["--store", store] if source == "store" else job))
    assert (stop.returncode, stop.stderr, export.returncode) == (0, "", 0), export.stderr
    cluster.finish()
    assert exported_step(model) == newest_receipt(cluster)


def test_stop_warns_if_no_worker_is_left_to_save_a_snapshot(cluster):
    cluster.coordinator()
    host = cluster.host(train, args={"ballast": 16 << 20})
    step_on(cluster, 3)
    host.kill()
    stop = cluster.attempt("stop")
    status = cluster.status()
    assert stop.returncode == 0 and ("no worker is left" in stop.stderr) == (status["snapshot"] < status["agreed"])


def test_export_writes_through_a_link_and_refuses_a_pipe(cluster):
    host = cluster.host(train, args={"until": 3})
    cluster.finish()
    link, pipe = cluster.dir / "latest", cluster.dir / "pipe"
    link.symlink_to("model")
    for _ in "to no file yet", "to a file":
        assert cluster.command("export", "--dir", host.dir, "--out", link).returncode == 0
        assert link.is_symlink() and exported_step(cluster.dir / "model") == 3
        (cluster.dir / "model").write_text("an earlier model")
    os.mkfifo(pipe)
    result = cluster.command("export", "--dir", host.dir, "--out", pipe)
    assert result.returncode == 1 and "not a regular file" in result.stderr and pipe.is_fifo()


def test_export_opens_more_files_than_the_soft_limit(cluster):
    host = cluster.host(train, args={"until": 3})
    cluster.finish()
    command = [INSTEP, "export", "--out", cluster.dir / "model", *["--dir", host.dir] * 100]
    result = subprocess.run(["sh", "-c", 'ulimit -Sn 64; exec "$@"', "sh", *command], capture_output=True, text=True)
    assert result.returncode == 0 and "warning" not in result.stderr, result.stderr
    assert exported_step(cluster.dir / "model") == 3


def test_a_command_whose_output_is_closed_succeeds(cluster):
    job = "--join", cluster.coordinator(init=False).address
    assert run_unread(cluster, "init", *job) == 0
    cluster.host(train)
    step_on(cluster)
    assert run_unread(cluster, "resize", "--max-workers", 5, *job) == 0
    for verb in "timeline", "export":
        assert run_unread(cluster, verb, "--out", cluster.dir / verb, *job) == 0
    assert run_unread(cluster, "evict", "nobody", *job) == 1
    assert run_unread(cluster, "stop", *job) == 0


def test_a_token_from_a_pipe_is_read_once(cluster):
    token = cluster.env["INSTEP_TOKEN"] = "correct horse battery staple"
    job = "--join", cluster.coordinator().address, "--token-file", "/dev/fd/0"
    for words in ["status"], ["resize", "--max-workers", "5"], ["stop"]:
        result = subprocess.run([INSTEP, *words, *job], input=token, capture_output=True, text=True, timeout=120)
        assert result.returncode == 0, result.stderr


def test_an_address_after_a_space_is_used(cluster):
    addresses = f"{cluster.free_address()}, {cluster.coordinator().address}"
    assert cluster.command("status", "--join", addresses).returncode == 0
    cluster.finish(cluster.host(train, args={"until": 2}, join=addresses))


def test_a_command_with_a_timeout_waits_for_a_coordinator_that_is_down(cluster):
    coordinator = cluster.coordinator(store=cluster.store())
    coordinator.kill()
    resize = ["resize", "--max-workers", "5", "--join", coordinator.address]
    patient = cluster.spawn("patient", [INSTEP, *resize, "--timeout", "100"])
    for _ in range(2):
        assert "no leader answered" in cluster.command(*resize).stderr
    coordinator.start()
    assert patient.wait() == 0, patient.output()


def workload(cluster):
    (cluster.dir / "workload.toml").write_text(WORKLOAD)
    return cluster.dir / "workload.toml"


def test_a_drill_replaces_no_file_that_no_drill_made(cluster):
    (cluster.dir / "report.json").write_text("{}")
    result = cluster.command("drill", workload(cluster), "--out", cluster.dir)
    assert result.returncode == 2 and "no drill made" in result.stderr
    assert (cluster.dir / "workload.toml").read_text() == WORKLOAD
    assert json.loads((cluster.dir / "report.json").read_text()) == {}


def test_a_drill_leaves_the_disks_of_a_running_one_alone(cluster):
    def drill(name, *flags):
        words = [workload(cluster), "--out", cluster.dir / name, "--data", cluster.dir / "data", *flags]
        return [INSTEP, "drill", *map(str, words)]

    first = cluster.spawn("first", drill("first", "--duration", 600))
    wait_until(lambda: "first commit" in first.output(), "the first drill to begin")
    (marker := cluster.dir / "data/instep-disks/marker").touch()
    second = cluster.spawn("second", drill("second"))
    assert second.wait() == 2 and "another drill is using it" in second.output() and marker.exists()
    first.terminate()
    first.wait()


def test_a_drill_needs_no_reader_and_refuses_a_used_store(cluster):
    out = cluster.dir / "out"
    drill = "drill", workload(cluster), "--out", out, "--set", "fleet.store=true", "--store", cluster.store()
    assert run_unread(cluster, *drill) == 0
    assert run_unread(cluster, "check", out) == 0
    again = cluster.command(*drill)
    assert again.returncode == 2 and "holds a job" in again.stderr


def test_a_drill_on_many_machines_refuses_a_used_store(cluster):
    store = cluster.store()
    cluster.finish(cluster.host(train, args={"until": 2}, store=store))
    machines = "--machines", cluster.free_address().partition(":")[0], "--index", 0, "--start-at", time.time() + 2
    flags = "--out", cluster.dir / "out", "--set", "fleet.store=true", "--store", store
    cluster.env["INSTEP_TOKEN"] = "correct horse battery staple"
    drill = cluster.spawn("drill", [INSTEP, "drill", *map(str, [workload(cluster), *machines, *flags])])
    wait_until(lambda: not drill.running or "starting" in drill.output(), "the drill to begin or to end")
    drill.terminate()
    drill.wait()
    assert "holds a job" in drill.output()


@pytest.mark.parametrize("kind", ["store", "s3"])
def test_a_machine_of_a_drill_tells_its_own_job_from_that_of_another_drill(cluster, kind):
    store, subnet = getattr(cluster, kind)(), cluster.free_address().rpartition(".")[0]
    cluster.env["INSTEP_TOKEN"] = "correct horse battery staple"
    start_at = time.time() + 900

    def start(name, index, start_at):
        machines = "--machines", f"{subnet}.1,{subnet}.2", "--index", index, "--start-at", start_at
        flags = "--out", cluster.dir / name, "--set", "fleet.store=true", "--store", store
        drill = cluster.spawn(name, [INSTEP, "drill", *map(str, [workload(cluster), *machines, *flags])])
        wait_until(lambda: not drill.running or "starting" in drill.output(), "the drill to begin or to end")
        return drill

    first = start("first", 0, start_at)
    wait_until(lambda: any(cluster.dir.glob(RECORDS[kind])), "the job's first commit record")
    stranger = start("stranger", 1, start_at + 1)
    assert "holds a job" in stranger.output() and stranger.wait() == 2
    second = start("second", 1, start_at)
    assert "starting" in second.output()
    for drill in second, first:
        # Its janitor is left alive, to clean up.
        os.kill(drill.pid, signal.SIGKILL)
        drill.wait()
