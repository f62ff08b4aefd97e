"""A model with a compiled block has a dict of options in its extra state. The program passes the same dict in
`extra_state=`, and `on_apply` lowers a scale in it. 0.2.0 trains the first half, and this version the second.

Today: after the load the model has a dict of its own, whose scale stands still. The job ends with other weights, and
nothing warns. Each version by itself resumes the job rightly.

Right: the weights are those of a job that ran through (D125, D126, B9), once the program has followed the hint of a
refusal.

Cause: a job of 0.2.0 has no record of its ties, and `set_extra_state` now reaches the program's own module, with a copy
(`plain_model` in torch/_plain.py, and `ExtraStateEdits.load_state_dict` in torch/_extra_state_edits.py).

Control: this version trains both halves.
"""

from lib_4121 import run, weights

from harness import CONTROL, expect, main

SETTINGS = {"HABIT": "options", "LOCAL_STEPS": 0}


def resume(lab):
    run(lab, "job", is_released=not CONTROL, LAST=8, **SETTINGS)
    if not CONTROL:
        refused = run(lab, "job", LAST=16, **SETTINGS)
        expect(refused.poll() and "give the module a copy of its own" in refused.log(), "the resume was not refused")
    resumed = weights(lab, "job", LAST=16, APART=int(not CONTROL), **SETTINGS)
    expect(resumed == weights(lab, "whole", LAST=16, **SETTINGS), "the resumed job has other weights")


main(resume)
