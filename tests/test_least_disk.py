"""The least `--disk` that is accepted is enough."""

import numpy as np

import instep


def train_quickly():
    """The state has 40 MB, and a step 4 MB."""
    with instep.join({"ballast": np.zeros(40_000_000, np.uint8)}, lambda update: None, batch=1) as job:
        for step in job.steps(until=60):
            step.submit("gradient", np.ones(1_000_000, np.float32))
            step.commit()


def test_no_write_fails_on_a_disk_that_has_room_for_only_two_snapshots(cluster):
    cluster.coordinator(min_workers=3, patience=30)
    hosts = [cluster.host(train_quickly, disk="130MB") for _ in range(3)]
    cluster.finish()
    assert not any("has reached --disk" in host.output() for host in hosts)
