"""A Lightning module sets the weights of its `WeightedRandomSampler` in `on_train_epoch_start`, and allows only 8 of 32
items at first. There is one worker, and no fault.

Today: the first epoch ignores those weights, and 25 of its 32 samples have a weight of 0. Nothing warns.

Right: "an epoch's batches are fetched after its first hooks", as in stock Lightning (docs/trainers.md; D105).

Cause: `StepLoader.__init__` in _trainers/loader.py draws the first epoch's order to count its samples, and keeps it.

Control: the first weights are also set before `fit`.
"""

from lib_1401 import await_stock, is_refused, start_stock

from harness import CONTROL, expect, main


def too_hard(lab, process):
    return sum(item >= 8 * (it["epoch"] + 1) for it in lab.notes("batches", [process]) for item in it["items"])


def run(lab):
    habit = "early curriculum" if CONTROL else "curriculum"
    stock = start_stock(lab, "p2311_hooks.py", HABIT=habit)
    machine = lab.alone("machine", program="p2311_hooks.py", HABIT=habit)
    await_stock(stock)
    if is_refused(machine):
        return
    ours, theirs = too_hard(lab, machine), too_hard(lab, stock)
    expect(ours == theirs, f"{ours} samples with a weight of 0 were trained, and {theirs} by stock Lightning")


main(run)
