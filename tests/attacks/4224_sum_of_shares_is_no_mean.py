"""A Lightning hook takes two means over the ranks as `strategy.reduce(value / trainer.world_size, reduce_op="sum")`.
Every value is 1. There are two workers and no fault.

Once: the first mean was 2 and the second was 1, in silence.

Right: the first sum is refused, with what to write instead.

Control: it logs the mean with `sync_dist`, and gets 1.
"""

from lib_1401 import expect_refusal
from lib_4221 import LIGHTNING, finish

from harness import CONTROL, expect, main


def run(lab):
    if CONTROL:
        finish(lab, "job", LIGHTNING, workers=2, HABIT="log a mean")
    else:
        job = lab.alone("job", "--min-workers", 2, workers=2, program=LIGHTNING, HABIT="divide and sum")
        expect_refusal(job, "strategy.reduce is not supported", "self.log")
    means = {value for each in lab.notes("means") for value in each["values"]}
    expect(means == ({1} if CONTROL else set()), f"the means of ones are {means}")


main(run)
