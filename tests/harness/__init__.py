"""Real clusters for tests. A worker is a top-level function of the test's own module:

    def train(steps):
        with instep.join(state, apply, batch=1) as job:
            ...
            log("receipt", step=receipt.step)

    def test_it(cluster):
        cluster.coordinator(min_workers=4)
        hosts = [cluster.host(train, workers=2, args={"steps": 100}) for _ in range(2)]
        cluster.wait_committed(10)
        hosts[0].kill()
        cluster.finish(hosts[1])
        assert cluster.events("receipt")[-1].step == 100

`cluster.py` is the test's side, `process.py` one process, and `worker.py` the worker's side.
"""

from .cluster import CORES, INSTEP, Cluster
from .process import Process, wait_until
from .worker import await_flag, first_to, flagged, host_name, local_rank, log

__all__ = [
    "CORES",
    "INSTEP",
    "Cluster",
    "Process",
    "await_flag",
    "first_to",
    "flagged",
    "host_name",
    "local_rank",
    "log",
    "wait_until",
]
