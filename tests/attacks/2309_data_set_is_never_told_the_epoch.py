"""The Trainer has `train_sampling_strategy="sequential"`, and a data set that chooses each epoch's rows in `set_epoch`.
There is one worker, and no fault.

Today: `set_epoch` is never called, so all three epochs train on the first one's rows. Nothing warns.

Right: the data set is told each epoch, as by the stock Trainer (D105).

Cause: for a `SequentialSampler`, `StepLoader._draw_order` in _trainers/loader.py returns before it calls the loader's
`set_epoch`, which Accelerate passes on to the data set.

Control: the sampling is random.
"""

from lib_1401 import await_stock, is_refused, start_stock

from harness import CONTROL, expect, main


def run(lab):
    settings = {"SAMPLING": "random" if CONTROL else "sequential"}
    stock = start_stock(lab, "p2306_trainer.py", **settings)
    machine = lab.alone("machine", program="p2306_trainer.py", **settings)
    await_stock(stock)
    if is_refused(machine):
        return
    ours, theirs = (sorted({item["epoch"] for item in lab.notes("items", [it])}) for it in (machine, stock))
    expect(ours == theirs, f"the rows were those of the epochs {ours}, and the stock Trainer's of {theirs}")


main(run)
