"""A job reads inputs and their targets from two token files with equal rows and options, and names both with
`step.use(inputs, targets)`. Its batch grows between two runs, as docs/data.md shows. There is no fault.

Today: the run exits with 0, but from the next pass on nearly every input is trained with another row's target. The
first set takes the new batch sizes, and the one beside it keeps the old ones. 0.3.0 changed both.

Right: both sets have the same order in every pass (D116, D207, D304), or the new sizes are refused.

Control: the batch stays.
"""

import numpy as np

from harness import CONTROL, expect, main
from lib_6801 import is_refused
from lib_7501 import run, run_released

PROGRAM, APART = "p7901_pairs.py", 10_000


def case(lab, first_run):
    for name, first in ("inputs", 0), ("targets", APART):
        np.save(lab.folder / f"{name}.npy", np.repeat(np.arange(first, first + 320, dtype=np.int32), 4))
    first_run(lab, PROGRAM, BATCH=16, UNTIL=5)
    run(lab, PROGRAM, BATCH=16, UNTIL=10)
    host = run(lab, PROGRAM, BATCH=16 if CONTROL else 32, UNTIL=30)
    pairs = [pair for note in lab.notes("pairs") for pair in note["pairs"]]
    wrong = sum(target - row != APART for row, target in pairs)
    expect(not wrong, f"exit code {host.returncode}: {wrong} of {len(pairs)} inputs had another row's target")
    expect(host.returncode == 0 or is_refused(host), "the run failed without a reason")


def new_job(lab):
    case(lab, run)


def job_of_the_release(lab):
    case(lab, run_released)


main(new_job, job_of_the_release)
