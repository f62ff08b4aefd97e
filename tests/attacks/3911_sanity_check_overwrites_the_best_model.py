"""A Lightning callback saves the model whenever the validation's loss is the best so far, and has that loss in its
`state_dict`. The best comes after step 8, and the worker is killed in step 14.

Today: its successor overwrites the best model with the untrained one, which is what the job leaves. There is no
warning.

Right: the file has the same step as without a fault (D105), since a joiner gets the callbacks' state, and only the
writer saves (D191). Stock Lightning restores both first, and skips the sanity check when it resumes.

Cause: Lightning's sanity check runs before `fit_loop.run`, and so before `FitRun.join`. Every new process calls the
validation's hooks with the first weights and the callbacks' first state, and each host's first has `is_global_zero`.

Control: `num_sanity_val_steps=0`.
"""

import torch
from lib_3905 import result_of

from harness import CONTROL, expect, main


def run(lab):
    settings = {"HABIT": "save the best", "SANITY_STEPS": 0 if CONTROL else 2}
    result_of(lab, "calm", **settings)
    result_of(lab, "killed", AT=13, SIGNAL="SIGKILL", **settings)
    calm, killed = (torch.load(lab.folder / f"{name}-best.pt")["step"] for name in ("calm", "killed"))
    expect(calm == killed > 0, f"the best model is replaced by that of step {killed}, and is of step {calm} otherwise")


main(run)
