"""Under DiLoCo, a step gives two items of a module's extra state one tensor, and later steps write to it. The job ends
after some steps, and is run again with a later end.

Today: if `set_extra_state` assigns, later writes reach only one item, and the job ends with other weights in silence.
If it copies, no worker can load the snapshot (`StateMismatch`), while 0.2.0 goes on.

Right: sharing is restored, or refused before it is committed (D19, B3, B9).

Cause: `ExtraStateEdits` in torch/_extra_state_edits.py passes values between the two models. Their sharing is lost on
the way, and no hash covers a worker's own model.

Control: there are two tensors, and the steps write to both.
"""

from lib_4121 import weights

from harness import CONTROL, expect, main


def resume(lab, assigns):
    settings = {"HABIT": "best_write" if CONTROL else "best", "LOCAL_STEPS": 4, "ASSIGNS": assigns}
    weights(lab, "job", LAST=8, **settings)
    resumed = weights(lab, "job", LAST=16, **settings)
    expect(resumed == weights(lab, "whole", LAST=16, **settings), "the resumed job has other weights")


def module_that_assigns(lab):
    resume(lab, 1)


def module_that_copies(lab):
    resume(lab, 0)


main(module_that_assigns, module_that_copies)
