"""A model with a compiled block has a window in its extra state, which begins as the list `[0, 4]`. Each step sets it
to a tuple, at first `(0, 4)`. The only worker is killed in step 11, and its host starts it again.

Today: no replay gives the saved hash, so every worker fails with `StateMismatch`, and the committed steps can't be had.
0.2.0 goes on. A step that only changes the order of a dict, as `move_to_end` does, has the same effect.

Right: the job goes on, and ends with the weights of one without the kill (B3, D126).

Cause: `_digests` in torch/_extra_state_edits.py sees neither a container's class nor its order, so the step logs no
change. `remember` then takes the changed value into the state, whose hash covers both.

Control: each step sets a list.
"""

from lib_4121 import expect_kill, weights

from harness import CONTROL, expect, main


def train(lab):
    settings = {"HABIT": "list" if CONTROL else "tuple", "LOCAL_STEPS": 0, "LAST": 16}
    resumed = weights(lab, "job", KILL=11, **settings)
    expect_kill(lab)
    expect(resumed == weights(lab, "whole", **settings), "the resumed job has other weights")


main(train)
