"""The commands behind the manual's figures, each at a small size. They must run to their end, and no time is judged."""

import re

import pytest

from harness.cluster import ROOT
from harness.namespaces import require_namespaces

# The peers are left out, since they take long to install.
# The real size gets a roomy `--memory`, which other tests check.
COMMANDS = {
    "python benchmarks/adapter/ddp.py tiny --turns 1": r"ratios \d",
    "python benchmarks/trainers/step_time.py --workers 2 --frameworks accelerate --sizes small": r"ratio \d",
    "python benchmarks/trainers/thin_links.py run curve.json --steps 100 --local-steps 50": r"goodput \d",
    "python -m full_size out --hosts 2 --workers 1 --scale 0.001 --compute-s 0.1": "passed",
    "python -m large_steps.bandwidth --mib 4 --hosts 2 --steps 3 --turns 1 --dir $PWD": r"instep/gloo = \d",
    "python -m large_steps.loss_curves --hosts 2 --workers 1 --steps 4 --seeds 1": r"rounded +\d",
    "python -m peers --runtimes instep --workloads flat-out --sizes 16 --repeats 1 --duration 2 --out out": "instep",
}


@pytest.mark.parametrize("command", COMMANDS)
def test_a_benchmark_runs_to_its_end(cluster, command):
    require_namespaces()
    (cluster.dir / "benchmarks").symlink_to(ROOT / "benchmarks")
    env = {"PATH": f"{ROOT}/.venv/bin:{ROOT}/.tools/bin:{cluster.env['PATH']}", "PYTHONPATH": f"{ROOT}/benchmarks"}
    run = cluster.spawn("benchmark", ["bash", "-ec", command], env, cwd=cluster.dir)
    assert run.wait(280) == 0 and re.search(COMMANDS[command], run.output_since_start()), run.output()
