"""As 7009, but it is a mixin's `evaluate` that saves the best model on rank 0.

Right: the file has the best model (D105), or the script is refused before that file is overwritten. The control's
script doesn't evaluate first.
"""

import torch

from harness import CONTROL, expect, main
from lib_1401 import is_refused


def run(lab):
    was_refused = is_refused(lab.alone("job", program="p7804_mixin.py", BASELINE=int(not CONTROL)), seconds=150)
    if not was_refused or (lab.folder / "flag.killed").exists():
        step = torch.load(lab.folder / "best.pt")["step"]
        expect(step == 4, f"the best model is that of step 4, and the file has that of step {step}")


main(run)
