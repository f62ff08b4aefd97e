"""The transformer example and the snippets of the PyTorch guide, run as the guide says."""

import re
import sys

import pytest

from harness.cluster import ROOT

SNIPPETS = re.findall(r"```python\n(.*?)```", (ROOT / "docs/pytorch.md").read_text(), re.DOTALL)


@pytest.mark.own_cores
def test_the_transformer_learns_through_faults_as_one_plain_process_does(cluster):
    command = [sys.executable, str(ROOT / "examples/transformer/compare.py"), "--steps", "400"]
    compare = cluster.spawn("compare", command)
    assert compare.wait(280) == 0
    first, last, gap = map(float, re.search(r"from (\S+) to (\S+); .* was (\S+)", compare.output()).groups())
    assert first > 5 and last < 2 and gap < 1e-3
    assert re.search(r"^workers: .*4 3", compare.output(), re.MULTILINE), "two hosts joined, then one was paused"


@pytest.mark.parametrize("snippet", SNIPPETS, ids=range(len(SNIPPETS)))
def test_a_snippet_of_the_guide_runs_on_two_workers(cluster, snippet):
    cluster.finish(cluster.host([sys.executable, "-c", snippet], workers=2))
