"""A Lightning script adds a count up with `strategy.reduce`, and later calls `torch.distributed` only
`if trainer.world_size > 1`: in the same hook, or anywhere after `fit`. There are two workers and no fault.

Once: `world_size` counted the workers after a sum, and the job failed with "Default process group has not been
initialized".

Right: the sum is refused, with what to write instead. `world_size` is always 1.

Control: it has a barrier in place of the sum, and finishes.
"""

from lib_1401 import expect_refusal
from lib_4221 import LIGHTNING, finish

from harness import CONTROL, main


def run(lab, habit):
    if CONTROL:
        return finish(lab, "job", LIGHTNING, workers=2, HABIT=habit, REDUCES=0)
    job = lab.alone("job", "--min-workers", 2, workers=2, program=LIGHTNING, HABIT=habit)
    expect_refusal(job, "strategy.reduce is not supported", "self.log")


def in_a_hook(lab):
    run(lab, "guard in a hook")


def after_fit(lab):
    run(lab, "guard after fit")


main(in_a_hook, after_fit)
