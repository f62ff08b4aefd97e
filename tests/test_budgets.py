"""`--memory` and `--disk` bound a host, and too little is an error before the first step."""

import contextlib
import re

import pytest

from chronicle import check, train
from harness import wait_until

# Steps have 4 MB, and the state 8 MB.
ARGS = {"until": 60, "size": 500_000, "compute_s": 0}


@pytest.mark.parametrize("flag", ["memory", "disk"])
def test_too_little_is_an_error_before_the_first_step_and_the_amount_that_it_names_is_enough(cluster, flag):
    refused = cluster.host(train, args=ARGS, **{flag: "26MB"})
    assert refused.wait() == 1 and not cluster.events("applied")
    needed = re.search(rf"--{flag} is 26 MB, and it needs (\d+) MB, for a state of", refused.output())
    assert needed and f"hint: raise --{flag}" in refused.output(), refused.output()
    cluster.finish(cluster.host(train, args=ARGS, dir=refused.dir, **{flag: f"{needed[1]}MB"}))
    assert cluster.events("applied")[-1].step == ARGS["until"]


@pytest.mark.parametrize("flag", ["memory", "disk"])
def test_a_budget_that_cannot_hold_the_state_is_an_error(cluster, flag):
    host = cluster.host(train, args=ARGS, **{flag: "1MB"})
    assert host.wait() == 1 and f"--{flag} is 1 MB, and it needs" in host.output(), host.output()


@pytest.mark.parametrize("has_store", [False, True])
def test_the_directory_stays_within_its_budget(cluster, has_store):
    """The log of the whole run is three times as large."""
    host = cluster.host(train, args=ARGS, disk="80MB", store=cluster.store() if has_store else None)
    sizes = [0]

    def has_exited():
        with contextlib.suppress(FileNotFoundError):
            sizes.append(sum(path.stat().st_size for path in (host.dir / "pieces").iterdir()))
        return not host.running

    wait_until(has_exited, "the run to end")
    cluster.finish(host)
    check(cluster)
    assert 8e6 < max(sizes) <= 80e6
