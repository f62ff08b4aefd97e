"""The transformer example, run as the PyTorch guide says."""

import re
import sys

import pytest

from harness.cluster import ROOT
from step_cost import run_to_end


@pytest.mark.own_cores
@pytest.mark.timeout(1800)  # It is ended if it stops or costs too much.
def test_the_transformer_learns_through_faults_as_one_plain_process_does(cluster):
    command = [sys.executable, str(ROOT / "examples/transformer/compare.py"), "--steps", "400"]
    compare = cluster.spawn("compare", command)
    assert run_to_end(compare, processor_s=450, idle_s=70) == 0
    first, last, gap = map(float, re.search(r"from (\S+) to (\S+); .* was (\S+)", compare.output()).groups())
    assert first > 5 and last < 2 and gap < 1e-3
    assert re.search(r"^workers: .*4 3", compare.output(), re.MULTILINE), "two hosts joined, then one was paused"
