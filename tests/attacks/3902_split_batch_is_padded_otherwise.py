"""BERT learns to answer questions under the Trainer, with one batch in a step, as by default, and a collator that pads
to the longest row. There are two workers and no fault.

Today: the losses and the weights are not the stock Trainer's, and depend on the number of workers. There is no warning.

Right: it trains as the stock Trainer does, on any number of workers (D105), or is refused.

Cause: `_MicroBatches` in _trainers/loader.py collates each part of a split batch by itself, so each has another length.
This loss is a softmax over all positions, padding included. `weight_of_part` sees only a mean cross-entropy.

Control: all batches are padded to one length.
"""

from lib_3901 import distance, results_of_both

from harness import CONTROL, expect, main


def run(lab):
    stock, job = results_of_both(lab, 2, TASK="spans", BATCHES=1, **{"PAD_TO": 40} if CONTROL else {})
    if job:
        weights, losses = (distance(stock[name], job[name]) for name in ("weights", "losses"))
        expect(weights < 1e-5, f"the weights are not the stock Trainer's, by {weights:.2g}, or the losses, by {losses:.2g}")


main(run)
