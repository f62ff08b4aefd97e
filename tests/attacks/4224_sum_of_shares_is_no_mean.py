"""A Lightning hook takes two means over the ranks as `strategy.reduce(value / trainer.world_size, reduce_op="sum")`.
Every value is 1. There are two workers and no fault.

Today: the first mean is 2 and the second is 1, in silence. DDP and 0.2.0 give 1 for both.

Right: both are 1 (D105, D126).

Cause: the fix of 4150, `world_size` in lightning/_strategy.py, counts the workers only once the hook has made a sum.

Control: there is one worker.
"""

from lib_4221 import LIGHTNING, finish

from harness import CONTROL, expect, main


def run(lab):
    finish(lab, "job", LIGHTNING, workers=1 if CONTROL else 2, HABIT="divide and sum")
    means = {tuple(each["values"]) for each in lab.notes("means")}
    expect(means == {(1, 1)}, f"the means of ones are {means}")


main(run)
