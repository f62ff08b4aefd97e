"""The recipes that are not run pass their own validators, which are given no network."""

import re
import subprocess

import pytest

from harness import INSTEP
from harness.cluster import ROOT
from harness.namespaces import require_namespaces

DEPLOY, VALIDATORS = ROOT / "deploy", ROOT / ".tools/validators/bin"

SKYPILOT = """
import sys, jsonschema, yaml
from sky.utils import schemas
task = yaml.safe_load(open(sys.argv[1]))
jsonschema.validate(task, schemas.get_task_schema())
jsonschema.validate(task["resources"], schemas.get_resources_schema())
"""


@pytest.mark.parametrize(
    ("file", "validator", "word"),
    [
        ("Dockerfile", ["hadolint"], "WORKDIR"),
        ("slurm/train.sbatch", ["shellcheck"], "workers=$2"),
        ("kubernetes/coordinator.yaml", ["kubernetes-validate", "--strict"], "livenessProbe"),
        ("kubernetes/hosts.yaml", ["kubernetes-validate", "--strict"], "podFailurePolicy"),
        ("skypilot/coordinator.yaml", ["python", "-c", SKYPILOT], "workdir"),
        ("skypilot/host.yaml", ["python", "-c", SKYPILOT], "use_spot"),
    ],
)
def test_a_recipe_is_valid_and_a_misspelt_one_is_not(tmp_path, file, validator, word):
    require_namespaces()
    command = ["unshare", "--net", VALIDATORS / validator[0], *validator[1:]]
    env = {"HOME": str(tmp_path), "SKYPILOT_DISABLE_USAGE_COLLECTION": "1", "PATH": "/usr/bin:/bin"}
    misspelt = tmp_path / (DEPLOY / file).name
    misspelt.write_text((DEPLOY / file).read_text().replace(word, word[1:]))
    codes = [subprocess.run([*command, path], env=env, cwd=tmp_path).returncode for path in (DEPLOY / file, misspelt)]
    assert codes == [0, 1]


def test_the_recipes_use_only_flags_that_instep_has():
    helps = [subprocess.check_output([INSTEP, name, "--help"], text=True) for name in ("run", "coordinator", "init")]
    files = [*DEPLOY.glob("kubernetes/*"), *DEPLOY.glob("skypilot/*")]
    used = {flag for file in files for flag in re.findall(r"--\w[\w-]*", re.sub("#.*", "", file.read_text()))}
    assert len(used) > 8 and used <= set(re.findall(r"--\w[\w-]*", "".join(helps)))
