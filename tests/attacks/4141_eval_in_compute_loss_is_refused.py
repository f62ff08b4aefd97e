"""A Trainer's `compute_loss` puts the model into `eval()`, to train without dropout. There is no fault.

Today: the job exits with 3 in step 2, since "this step reads model.training". 0.2.0 ran it to the end.

Right: it ends with the stock Trainer's model (D105, D126).

Cause: since the fix of 3910, `TrainerRun.compute` in transformers/_run.py itself reads `model.training`, which the last
step has left false. The stock `training_step` only sets it.

Control: `compute_loss` calls `train()`, on a model without dropout.
"""

from lib_4141 import expect_the_stock_model

from harness import CONTROL, main


def run(lab):
    expect_the_stock_model(lab, HABIT=f"{'train' if CONTROL else 'eval'} in compute_loss", DROPOUT=0.1 * (not CONTROL))


main(run)
