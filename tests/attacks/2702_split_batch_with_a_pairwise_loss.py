"""The Trainer has a step of one batch, and two workers. The model is the `SiglipModel` of transformers, whose
contrastive loss is a sigmoid over all pairs, or one whose loss is a mean times the batch's size, as YOLO's is. There is
no fault.

Today: the batch is split without a warning. SigLIP loses the pairs that span two parts, and the other gradient is
halved, so the model depends on the membership.

Right: with a sum or a contrastive loss one worker computes the whole batch, and the model is the stock Trainer's
(D105, trainers.md).

Cause: `_is_mean` in _trainers/losses.py accepts any last `mean` whose count is a multiple of the samples, and looks for
pairs only in a cross-entropy. `_terms` takes any factor for a constant.

Control: the loss is a plain mean.
"""

import numpy as np
from lib_1401 import await_stock, is_refused, start_stock

from harness import CONTROL, expect, main

PROGRAM = "p2702_pairs.py"


def run(lab):
    wrong = {}
    for index, loss in enumerate(["mean"] if CONTROL else ["siglip", "times the size"]):
        stock = start_stock(lab, PROGRAM, LOSS=loss)
        machine = lab.alone(f"machine{index}", "--min-workers", 2, workers=2, program=PROGRAM, LOSS=loss)
        await_stock(stock)
        if not is_refused(machine):
            ours, theirs = (np.array(lab.notes("ends", [it])[0]["moves"]) for it in (machine, stock))
            if (error := np.linalg.norm(ours - theirs) / np.linalg.norm(theirs)) > 0.001:
                wrong[loss] = f"{error:.0%}"
    expect(not wrong, f"the weights have moved otherwise than under the stock Trainer: {wrong}")


main(run)
