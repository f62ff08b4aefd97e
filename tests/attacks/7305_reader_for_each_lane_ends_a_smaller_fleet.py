"""A worker keeps one reader for each of its micro-batches, so it needs the more, the fewer workers are left.

In one case, a job with a batch of 1,024 reads a stream on two workers, and goes on with one. In the other, a worker
with 64 samples in a step reads a Parquet file of 16 MiB. The controls keep two workers, and have a single micro-batch.

Right: the job goes on (D28, D116), and the worker does not hold the same rows many times over.
"""

import json

import numpy as np
import pyarrow
from pyarrow import parquet

from harness import CONTROL, expect, main, need
from lib_1401 import errors_of

PROGRAM = "p7305_lanes.py"


def train(lab, workers, **settings):
    machine = lab.alone("job", "--restarts", 0, "--min-workers", workers, workers=workers, program=PROGRAM, **settings)
    need(machine.ended, "the run to end", 200)
    expect(
        not machine.poll(),
        f"the run with {workers} workers failed after step {lab.newest()}: {errors_of(machine)[-1:]}",
    )


def open_files(lab):
    for number in range(20):
        (lab.folder / f"{number:02}.jsonl").write_text("".join(json.dumps({"n": n}) + "\n" for n in range(500)))
    train(lab, 2, BATCH=1024, UNTIL=2)
    train(lab, 2 if CONTROL else 1, BATCH=1024, UNTIL=4)


def memory(lab):
    tokens = np.random.default_rng(0).integers(0, 50_000, (4096, 1024), np.int32)
    parquet.write_table(pyarrow.table({"input_ids": list(tokens)}), lab.folder / "0.parquet")
    train(lab, 1, BATCH=64, MICRO=64 if CONTROL else 1, UNTIL=2)
    growth = max(it["bytes"] for it in lab.notes("growth"))
    expect(growth < 20 * tokens.nbytes, f"the worker took {growth >> 20} MiB to read {tokens.nbytes >> 20} MiB of rows")


main(open_files, memory)
