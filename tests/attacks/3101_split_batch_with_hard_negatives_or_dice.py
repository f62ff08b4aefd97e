"""The Trainer has a step of one batch, and two workers. The loss is a contrastive one with a hard negative for each
query, as in DPR and sentence-transformers, a Dice loss over the batch, or VICReg's term for the variance. There is no
fault.

Today: the batch is split without a warning, and the model differs from the stock Trainer's.

Right: if the loss is no mean over the samples, as a contrastive one is not, one worker computes the whole batch
(D105, trainers.md).

Cause: `_makes_pairs` and `_compares_samples` in _trainers/losses.py know only square scores, and these have two columns
for each row. `_is_mean` takes a mean over classes or features for one over the samples, if the part's size divides
their number.

Control: the loss is a plain mean.
"""

import numpy as np
from lib_1401 import await_stock, is_refused, start_stock

from harness import CONTROL, expect, main

PROGRAM = "p3101_losses.py"


def run(lab):
    wrong = {}
    for index, loss in enumerate(["mean"] if CONTROL else ["hard negatives", "dice", "variance"]):
        stock = start_stock(lab, PROGRAM, LOSS=loss)
        machine = lab.alone(f"machine{index}", "--min-workers", 2, workers=2, program=PROGRAM, LOSS=loss)
        await_stock(stock)
        if not is_refused(machine):
            ours, theirs = (np.array(lab.notes("ends", [it])[0]["moves"]) for it in (machine, stock))
            if (error := np.linalg.norm(ours - theirs) / np.linalg.norm(theirs)) > 0.001:
                wrong[loss] = f"{error:.0%}"
    expect(not wrong, f"the weights have moved otherwise than under the stock Trainer: {wrong}")


main(run)
