"""A module's extra state has a constant that is a slice with gaps, `table[::2]`. Nothing changes it. 0.2.0 trains that
model under DiLoCo, and this version is to go on with the job.

Today: `StateMismatch: this worker has another model than the job`, for the very same program.

Right: the job goes on (D125, D126).

Cause: `ExtraStateEdits.state_dict` in torch/_extra_state_edits.py gives the state copies of the arrays. `_copy_of`
closes the gaps, and the hash covers the strides.

Control: the constant is a contiguous copy.
"""

from lib_4121 import run, weights

from harness import CONTROL, expect, main

SETTINGS = {"HABIT": "slice_copy" if CONTROL else "slice", "LOCAL_STEPS": 4, "ASSIGNS": 1}


def resume(lab):
    run(lab, "job", is_released=True, LAST=8, **SETTINGS)
    resumed = weights(lab, "job", LAST=16, **SETTINGS)
    expect(resumed == weights(lab, "whole", LAST=16, **SETTINGS), "the resumed job has other weights")


main(resume)
