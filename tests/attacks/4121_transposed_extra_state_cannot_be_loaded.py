"""Under DiLoCo, `on_apply` stores the weight's singular vectors in a module's extra state. As `torch.linalg` returns
them, they lie column by column. The job ends after some steps, and is run again with a later end.

Today: no worker can load the snapshot (`StateMismatch`, "other strides"), so the job never goes on. It is the same if
0.2.0 has saved the job, although 0.2.0 itself resumes it.

Right: the job goes on, and ends with the weights of one that ran through (D19, D125, D126, B3).

Cause: `ExtraStateEdits.load_state_dict` in torch/_extra_state_edits.py copies the loaded values into the module's own
first arrays with `refilled`, which drops the strides and the sharing that the load has restored.

Control: `on_apply` stores a contiguous copy.
"""

from lib_4121 import run, weights

from harness import CONTROL, expect, main

SETTINGS = {"HABIT": "svd_copy" if CONTROL else "svd", "LOCAL_STEPS": 4, "ASSIGNS": 1}


def resume(lab, *, is_released):
    run(lab, "job", is_released=is_released, LAST=8, **SETTINGS)
    resumed = weights(lab, "job", LAST=16, NONE_IS_FROZEN=int(is_released), **SETTINGS)
    expect(resumed == weights(lab, "whole", LAST=16, **SETTINGS), "the resumed job has other weights")


def new_job(lab):
    resume(lab, is_released=False)


def job_of_the_last_release(lab):
    resume(lab, is_released=True)


main(new_job, job_of_the_last_release)
