"""A Lightning script from DDP makes its own `DistributedSampler` from `trainer.world_size` and `trainer.global_rank`.
A host has two workers, and there is no fault.

Today: every worker but a host's first fails with "Invalid rank 1, rank should be in the interval [0, 0]".

Right: with two lines changed, it trains on any number of workers (D105), or gets a `UsageError` that says why not.

Cause: `InstepStrategy` gives all but the writer the rank 1, also before the job has one, while `world_size` stays 1.

Control: the loader has no sampler.
"""

from lib_1401 import errors_of, is_refused
from lib_3905 import PROGRAM

from harness import CONTROL, expect, main, need


def run(lab):
    job = lab.alone("job", "--min-workers", 2, workers=2, program=PROGRAM, HABIT="" if CONTROL else "distributed sampler")
    need(lambda: job.ended() or "ValueError: " in job.log(), "the job to end", 280)
    expect("ValueError: " not in job.log(), f"the second worker can't make its sampler: {errors_of(job)[:1]}")
    is_refused(job)


main(run)
