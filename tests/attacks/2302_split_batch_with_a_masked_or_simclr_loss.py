"""Two workers train under Lightning with the default `global_batch`, so each step has one batch. The loss is `mse_loss`
of the rows that a mask selects, or SimCLR's cross-entropy over both views of every sample. There is no fault.

Today: the batch is split, each part counts by its samples, and the job finishes with other weights than stock
Lightning. Nothing warns.

Right: parts "count by what the loss divides by", and with "a contrastive loss, one worker computes the whole batch"
(docs/trainers.md; D105, B9).

Cause: `_is_mean` in _trainers/losses.py takes any mean for one over the samples, whatever it divides by.
`_compares_samples` knows only scores of N by N with the labels `range(N)`.

Control: the loss is a mean over all rows.
"""

from lib_1401 import await_stock, is_refused, start_stock

from harness import CONTROL, expect, main


def run(lab, loss):
    loss = "plain" if CONTROL else loss
    stock = start_stock(lab, "p2302_losses.py", LOSS=loss)
    machine = lab.alone("machine", workers=2, program="p2302_losses.py", LOSS=loss, WORKERS=2)
    await_stock(stock)
    if is_refused(machine):
        return
    ours, theirs = (lab.notes("ends", [it])[0]["weights"] for it in (machine, stock))
    gap = max(abs(a - b) for a, b in zip(ours, theirs, strict=True))
    expect(gap < 1e-4, f"the weights differ from stock Lightning's by up to {gap:.3f}")


def masked(lab):
    run(lab, "masked")


def simclr(lab):
    run(lab, "simclr")


main(*[masked] if CONTROL else [masked, simclr])
