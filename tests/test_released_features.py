"""Jobs that the releases since 2a8d7e20 saved with their features export and go on as they did under that version."""

import pickle
import re

import pytest
from safetensors import safe_open

from released_archives import AT_594FB2CB, V0_2, V0_3, extract
from released_features import (
    ALL_JOBS,
    JOBS,
    JOBS_OF_0_3,
    JOBS_OF_594FB2CB,
    LAST,
    STOPPED_BY_0_3,
    Job,
    export,
    shards,
    start,
)
from released_jobs import COMMITTED, WORKERS, kill


def contents(folder):
    """The numbers are pickled, so that NaN equals itself."""
    exports = {}
    for path in folder.iterdir():
        with safe_open(path, "np") as file:
            arrays = {name: pickle.dumps(file.get_tensor(name).tolist()) for name in list(file.keys())}
            exports[path.stem] = file.metadata()["step"], file.metadata()["cursor"], arrays
    return exports


def unpack(cluster, name, release=V0_2):
    job = ALL_JOBS[name]
    if job.has_store:
        cluster.s3()
    extract(release, name, cluster.dir, uses_torch=job.uses_torch, is_feature=True)
    return job


def follow_the_hint(cluster, job):
    start(cluster, job, LAST)
    assert cluster.hosts[0].wait(300) != 0
    cluster.env["HINTED"] = re.search(r"hint: pass (\w+=\d+) to", cluster.hosts[0].output())[1]


GOING_ON = [name for name in JOBS if name != "numpy-positions"]


@pytest.mark.parametrize(
    "name, release", [*V0_2.each_of(GOING_ON), *AT_594FB2CB.each_of(JOBS_OF_594FB2CB), *V0_3.each_of(JOBS_OF_0_3)]
)
def test_it_exports_the_same_bits_before_and_after_it_goes_on(cluster, name, release):
    job = unpack(cluster, name, release)
    export(cluster, job, cluster.dir / "before")
    assert contents(cluster.dir / "before") == contents(cluster.dir / "released/before")
    if (name, release) == ("packed", V0_2):
        follow_the_hint(cluster, job)
    start(cluster, job, LAST)
    cluster.finish()
    if job.has_store and name != "kept-unsaved":
        assert cluster.wait_committed(LAST)["missed"] == ([10] if name == "kept-missed" else [])
    kill(cluster)
    export(cluster, job, cluster.dir / "after")
    # This version may keep a step that the released one has lost.
    assert contents(cluster.dir / "after").items() >= contents(cluster.dir / "released/after").items()


@pytest.mark.parametrize("name", STOPPED_BY_0_3)
def test_a_stopped_job_stays_stopped_and_goes_on_after_a_resume(cluster, name):
    job = unpack(cluster, name, V0_3)
    export(cluster, job, cluster.dir / "before")
    assert contents(cluster.dir / "before") == contents(cluster.dir / "released/before")
    start(cluster, job, LAST)
    cluster.finish()
    assert cluster.wait_committed(COMMITTED)["stopped"] and not cluster.events("offered")
    cluster.operate("resume")
    start(cluster, job, LAST)
    cluster.finish()
    assert cluster.wait_committed(LAST)["kept"] == [5, 10, 15]
    assert {offer.step for offer in cluster.events("offered")} == set(range(COMMITTED + 1, LAST + 1))
    assert [result.state == result.plain for result in cluster.events("result")[-WORKERS:]] == [True] * WORKERS


def last_event(cluster, job, event):
    """A run that fails raises no `AssertionError`, so it is no expected failure."""
    start(cluster, job, LAST)
    if cluster.hosts[0].wait(300):
        pytest.fail("the job did not go on")
    return cluster.events(event)[-1]


def test_diloco_asks_what_on_apply_froze_before_the_snapshot(cluster):
    job = unpack(cluster, "diloco-frozen")
    start(cluster, job, LAST, env={"FROZEN": "untold"})
    assert cluster.hosts[0].wait(300) != 0
    assert "frozen=[] if none is" in cluster.hosts.pop().output()
    cluster.env["FROZEN"] = "the first layer"
    assert last_event(cluster, job, "ended").is_frozen


def test_a_job_with_numpy_positions_goes_on_with_a_new_pass(cluster):
    job = unpack(cluster, "numpy-positions")
    export(cluster, job, cluster.dir / "before")
    assert contents(cluster.dir / "before") == contents(cluster.dir / "released/before")
    follow_the_hint(cluster, job)
    with_numpy = last_event(cluster, job, "items")
    assert sorted(with_numpy.items) == [*range(9), *range(100, 114), *range(200, 207)]
    assert last_event(cluster, Job(shards), "items").items == with_numpy.items


def test_a_step_that_was_unsaved_at_the_kill_is_kept(cluster):
    last_event(cluster, unpack(cluster, "kept-unsaved"), "result")
    assert 10 in cluster.wait_committed(LAST)["kept"]
