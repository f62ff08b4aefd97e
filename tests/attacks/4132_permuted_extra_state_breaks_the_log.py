"""Each step sets a tensor in a module's extra state to one with swapped axes, as `x.transpose(0, 1)` or `channels_last`
gives. The only worker is killed in step 11, and its host starts it again.

Today: no replay gives the saved hash, so every worker fails with `StateMismatch`, and the committed steps can't be had.
So it is for an expanded tensor. 0.2.0 goes on.

Right: the job goes on, and ends with the weights of one without the kill (B3, D19, D126).

Cause: `ExtraStateEdits.pack` in torch/_extra_state_edits.py logs the values without their strides. A member that took
the step keeps its own tensor, and the hash covers the strides.

Control: each step sets a contiguous copy.
"""

from lib_4121 import expect_kill, weights

from harness import CONTROL, expect, main


def train(lab, local_steps):
    settings = {"HABIT": "permuted_copy" if CONTROL else "permuted", "LOCAL_STEPS": local_steps, "LAST": 16}
    resumed = weights(lab, "job", KILL=11, **settings)
    expect_kill(lab)
    expect(resumed == weights(lab, "whole", **settings), "the resumed job has other weights")


def under_diloco(lab):
    train(lab, 4)


def with_a_compiled_block(lab):
    train(lab, 0)


main(under_diloco, with_a_compiled_block)
