"""Trains sharded and replicated models on one GPU, through a kill, and compares each step with a plain process's.

    PYTHONPATH=tests python tests/gpu/sharded.py [DEVICE]

NCCL refuses two processes on one GPU, so groups of two use Gloo.
"""

import sys
import tempfile
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from group_training import check_every_step, train
from harness import Cluster

DEVICE = (*sys.argv[1:], "cuda")[0]
NCCL = "nccl" if DEVICE == "cuda" else "gloo"
CASES = [
    (1, {"backend": NCCL, "evaluates": True, "has_average": True, "hidden": 1500}),
    (1, {"backend": NCCL, "is_mixed": True, "optimizer": "SGD", "checkpoints": True}),
    (2, {"global_batch": 8, "micro_batch": 2, "evaluates": True, "has_average": True, "hidden": 1500}),
    (2, {"is_mixed": True, "optimizer": "SGD", "checkpoints": True, "has_scaler": True}),
    (2, {"is_sharded": False, "global_batch": 5, "hidden": 1500}),
]


def is_right(case):
    processes, fields = case
    fields = fields | {"device": DEVICE}
    with tempfile.TemporaryDirectory() as folder, Cluster(Path(folder), cold=True) as cluster:
        args = {"steps": 12, "faults": [("kill", "host-0", processes - 1)], **fields}
        host = cluster.host(train, args=args, processes=processes, restarts=1, patience=300)
        cluster.flag("kill")
        try:
            cluster.finish(host, timeout=200)
            check_every_step(cluster, **fields)
        except AssertionError:
            print(f"WRONG {case}\n{traceback.format_exc(1)}{host.output()[-1800:]}", flush=True)
            return False
        print(f"right {case}, killed: {bool(cluster.events('fault'))}", flush=True)
        return True


with ThreadPoolExecutor(len(CASES) if DEVICE == "cuda" else 1) as pool:
    sys.exit(not all(list(pool.map(is_right, CASES))))
