"""A Lightning callback saves the model in `on_validation_epoch_end` whenever the loss is the best so far, and has that
loss in its `state_dict`. The best comes after step 8, and the worker is killed in step 14.

Today: its successor overwrites the best model with the untrained one, which is what the job leaves, in silence.

Right: the file has step 8, as without a fault (D105, D191).

Cause: since the fix of 4144, `is_global_zero` in lightning/_strategy.py holds in every hook of the sanity check but
`_SAVING_HOOKS`, which brings 3911 back for this hook.

Control: it saves in `on_validation_end`.
"""

import torch
from lib_4221 import LIGHTNING, finish

from harness import CONTROL, expect, main


def run(lab):
    hook = "on_validation_end" if CONTROL else "on_validation_epoch_end"
    finish(lab, "job", LIGHTNING, restarts=1, HABIT="best", HOOK=hook, KILL_AT=13)
    step = torch.load(lab.folder / "job-best.pt")["step"]
    expect(step == 8, f"the best model is replaced by that of step {step}")


main(run)
