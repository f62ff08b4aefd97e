"""Every snippet of the README, as written, in a folder that looks like a fresh checkout after `make build`."""

import re
import subprocess
import sys

import pytest

from harness import wait_until
from harness.cluster import ROOT

README = (ROOT / "README.md").read_text()
NUMPY, TORCH = re.findall(r"```python\n(.*?)```", README, re.DOTALL)
MAKE, ONE_MACHINE, MANY_MACHINES, TRANSFORMER = re.findall(r"```sh\n(.*?)```", README, re.DOTALL)


@pytest.fixture
def shell(cluster):
    for name in (".venv", "examples"):
        (cluster.dir / name).symlink_to(ROOT / name)
    (cluster.dir / "train.py").write_text(NUMPY)
    return lambda name, script: cluster.spawn(name, ["bash", "-ec", f"cd {cluster.dir}\n{script}"])


@pytest.mark.alone
def test_the_demo_passes():
    build, demo, test = (line.split("#")[0].split() for line in MAKE.splitlines())
    assert (build, test) == (["make", "build"], ["make", "test"]), "which is what runs this"
    done = subprocess.run(demo, cwd=ROOT, capture_output=True, text=True, check=False)
    assert done.returncode == 0 and "report.html" in done.stdout, done.stdout + done.stderr


def test_the_example_runs_on_one_machine_and_is_exported(cluster, shell):
    run = shell("one", ONE_MACHINE)
    assert run.wait() == 0
    assert "step 100 is saved" in run.output()
    assert (cluster.dir / "model.safetensors").stat().st_size > 0


def test_the_example_runs_under_a_coordinator(cluster, shell):
    run = shell("many", MANY_MACHINES.replace("127.0.0.1:7000", cluster.free_address()) + "kill $!\n")
    assert run.wait() == 0
    assert "finished at step 100" in run.output()


def test_the_pytorch_snippet_runs_on_two_workers(cluster):
    cluster.finish(cluster.host([sys.executable, "-c", TORCH], workers=2))


def test_the_transformer_trains_through_kill_9_of_everything(cluster, shell):
    def committed() -> int:
        status = cluster.command("status", "--dir", cluster.dir / "llama", "--json")
        return int(re.findall(r'"committed": ?(\d+)', status.stdout)[0]) if status.returncode == 0 else 0

    first = shell("first", "exec " + TRANSFORMER)
    before = wait_until(lambda: (step := committed()) >= 10 and step, "ten steps", 200)
    first.kill()
    second = shell("second", TRANSFORMER)
    assert second.wait(280) == 0
    assert int(re.findall(r"after step (\d+)", second.output())[-1]) >= before
    assert "finished at step 200" in second.output()
