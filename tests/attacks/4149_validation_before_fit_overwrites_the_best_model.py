"""A Lightning script calls `validate` for a baseline before `fit`. A callback saves the model on rank 0 whenever a
validation is the best so far, other than in the sanity check. The worker is killed after the best epoch.

Today: the new process replaces that file with the untrained model, and no later epoch mends it. Nothing warns.

Right: the file has the best model, as without the kill (D105, D191).

Cause: outside `fit`, each host's first worker has `is_global_zero` (lightning/_strategy.py), with the first weights and
the callbacks' first state. The fix of 3911 covers only the sanity check.

Control: the script doesn't validate first.
"""

import torch
from lib_1401 import is_refused

from harness import CONTROL, expect, main


def run(lab):
    if not is_refused(lab.alone("job", program="p4149_baseline.py", HABIT="" if CONTROL else "validate first", AT=7)):
        step = torch.load(lab.folder / "best.pt")["step"]
        expect(step == 4, f"the best model is that of step 4, and the file has that of step {step}")


main(run)
