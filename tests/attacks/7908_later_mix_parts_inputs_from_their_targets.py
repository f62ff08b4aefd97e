"""A program's second phase reads a mix of inputs and a like mix of their targets at the same positions, and names both
with `step.use(inputs, targets)`. It is one run, with no fault.

Today: it exits with 0, and every input is trained with another row's target. The job moves the first mix so that its
sets begin a pass, and the one beside it counts from position 0. Under 0.3.0 both counted from there.

Right: equal positions of equal mixes are equal rows (D116, D297), or the program is refused.

Control: there is no first phase.
"""

import itertools

import numpy as np

from harness import CONTROL, expect, main
from lib_6801 import is_refused
from lib_7501 import run

APART = 10_000


def case(lab):
    for (name, first), (kind, shift) in itertools.product(
        [("web", 0), ("code", 1000)], [("inputs", 0), ("targets", APART)]
    ):
        np.save(lab.folder / f"{name} {kind}.npy", np.repeat(np.arange(320, dtype=np.int32) + first + shift, 4))
    host = run(lab, "p7908_paired_mixes.py", WARM_UP=0 if CONTROL else 10)
    pairs = [pair for note in lab.notes("pairs") for pair in note["pairs"]]
    wrong = sum(target - row != APART for row, target in pairs)
    expect(not wrong, f"exit code {host.returncode}: {wrong} of {len(pairs)} inputs had another row's target")
    expect(host.returncode == 0 or is_refused(host), "the run failed without a reason")


main(case)
