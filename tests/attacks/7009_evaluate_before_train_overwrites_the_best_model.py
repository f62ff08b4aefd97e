"""A Trainer's script calls `evaluate` for a baseline before `train`. A callback saves the model on rank 0 whenever an
evaluation is the best so far, and exports its best value. The worker is killed after the best step. 4149 is Lightning's
case.

Right: the file has the best model, as without the kill (D105), or the script is refused before that file is
overwritten.
The control's script doesn't evaluate first."""

import torch

from harness import CONTROL, expect, main
from lib_1401 import is_refused


def run(lab):
    was_refused = is_refused(lab.alone("job", program="p7009_baseline.py", BASELINE=int(not CONTROL)), seconds=150)
    if not was_refused or (lab.folder / "flag.killed").exists():
        step = torch.load(lab.folder / "best.pt")["step"]
        expect(step == 4, f"the best model is that of step 4, and the file has that of step {step}")


main(run)
