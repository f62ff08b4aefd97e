"""The manual's examples on conda's oldest and newest Python, each with a PyTorch and a NumPy of its age."""

import contextlib
import re

import psutil
import pytest

from harness import wait_until
from harness.cluster import ROOT

PAGES = {"README.md": 1, "docs/migrating.md": 1, "docs/data.md": 1, "docs/diloco.md": 1, "docs/groups.md": 2}
"""With the processes of each worker."""


@pytest.fixture(params=["oldest", "newest"])
def python(request):
    path = ROOT / ".tools/pythons" / request.param / "bin/python"
    assert path.exists(), "run `make pythons`"
    return str(path)


@pytest.mark.parametrize("page", PAGES)
def test_the_samples_of_a_page_run_on_two_workers(cluster, python, page):
    samples = re.findall(r"```python\n(.*?)```", (ROOT / page).read_text(), re.DOTALL)
    assert samples
    for number, sample in enumerate(samples):
        if "/oldest/" in python:
            # Sharding needs PyTorch 2.9.
            sample = sample.replace("fully_shard(model)", "")
        (program := cluster.dir / f"sample{number}.py").write_text(sample)
        host = cluster.host([python, str(program)], workers=2, processes=PAGES[page], cwd=cluster.dir)
        cluster.finish(host)
        assert "Traceback" not in host.output()


def is_alive(pid):
    with contextlib.suppress(psutil.NoSuchProcess):
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    return False


@pytest.mark.parametrize("method", ["fork", "forkserver", "spawn"])
def test_a_loader_reads_every_item_once_through_a_kill_and_leaves_no_process(cluster, python, method):
    program = ROOT / "tests/pythons/loader.py"
    cluster.finish(cluster.host([python, str(program), method], restarts=1, cwd=cluster.dir))
    assert sorted(map(int, (cluster.dir / "trained").read_text().split())) == list(range(32))
    loaders = [int(path.suffix[1:]) for path in cluster.dir.glob("loader.*")]
    assert len(loaders) == 4
    wait_until(lambda: not any(map(is_alive, loaders)), "the loaders to end")
