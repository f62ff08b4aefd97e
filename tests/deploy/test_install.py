"""instep, installed outside the checkout, runs a small version of the main job."""

import os
import platform
import re
import subprocess
import sys

import pytest

from harness.cluster import ROOT

pytestmark = pytest.mark.timeout(3600)

TRAIN = """
import instep
with instep.join({}, id, batch=1) as job:
    for step in job.steps(3):
        step.commit()
print(instep.__version__, job.outcome)
"""


def install_and_run(home, requirement, installers_env):
    def output(*command, env=None):
        without_rust = {"PATH": f"{home}/bin:/usr/bin:/bin", "INSTEP_ETCD": str(ROOT / ".tools/bin/etcd")}
        return subprocess.check_output(command, cwd=home, env=env or without_rust, text=True).strip()

    output(sys.executable, "-m", "venv", home)
    output(home / "bin/pip", "install", "--quiet", requirement, env=installers_env)
    release, commit = re.match(r"instep (\S+) \((\w+)", output("instep", "--version")).groups()
    assert output("git", "-C", ROOT, "rev-parse", "HEAD").startswith(commit)
    assert output("instep", "run", "--workers", "1", "--", "python", "-c", TRAIN) == f"{release} finished"
    small = ["--set", "fleet.hosts=4", "--set", "fleet.workers_per_host=2"]
    for workload in ["demo"], ["lumenfold", "--stand-in", "python", "--duration", "60"]:
        verdict = output("instep", "drill", *workload, *small, "--out", f"out/{workload[0]}").splitlines()[-1]
        assert verdict.startswith("passed")


def test_the_wheel_is_manylinux_and_needs_no_rust(tmp_path):
    (wheel,) = ROOT.glob("dist/instep-*.whl")
    assert wheel.name.endswith(f"-abi3-manylinux_2_28_{platform.machine()}.whl")
    audit = subprocess.check_output([ROOT / ".tools/validators/bin/auditwheel", "show", wheel], text=True)
    assert int(re.search(r'platform\s+tag:\s+"manylinux_2_(\d+)', audit)[1]) <= 28
    install_and_run(tmp_path, wheel, os.environ | {"PATH": str(tmp_path / "bin")})


def test_a_git_url_is_built_and_installed(tmp_path):
    install_and_run(tmp_path, f"git+{ROOT.as_uri()}", os.environ)
