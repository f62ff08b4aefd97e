"""A job with `local_steps=10` has a warm-up that hands over to a decay, as in the package warmup-scheduler. One of the
job's steps begins again, here by `abort`, as it also does after `aside` or a reload.

Today: from then on that worker's rate stays at its peak. The job finishes with 0 and without a warning.

Right: the scheduler counts local steps (D183), hand-written ones too (D73).

Cause: `LocalTraining` in python/instep/torch/_local_training.py rewinds a scheduler to a `deepcopy` of its first
`state_dict`. That has the inner scheduler, whose copy steers a copy of the optimizer.

Control: no `local_steps`.
"""

import math

from lib_1301 import is_refused, run

from harness import expect, main


def step_that_begins_again(lab):
    if is_refused(run(lab, "p2109_nested_schedule.py")):
        return
    rate, right = lab.notes("steps")[-1]["rate"], 0.01 * 0.95**94
    expect(math.isclose(rate, right), f"the schedule has stood still: the last rate is {rate:.5f}, not {right:.5f}")


main(step_that_begins_again)
