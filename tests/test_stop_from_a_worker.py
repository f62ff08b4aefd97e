"""A loop may end its job by running `instep stop`."""

import subprocess

import instep
from harness import INSTEP, log


def stop_after_three_steps(directory):
    with instep.join({}, id, batch=1) as job:
        for step in job.steps():
            if step.commit() and step.number == 3:
                subprocess.run([INSTEP, "stop", "--dir", directory, "--timeout", "30"], check=True)
    log("ended", outcome=job.outcome)


def test_a_stop_does_not_wait_for_the_worker_that_runs_it(cluster):
    directory = cluster.dir / "job"
    cluster.finish(cluster.host(stop_after_three_steps, 1, {"directory": str(directory)}, dir=directory))
    assert [end.outcome for end in cluster.events("ended")] == ["stopped"]
