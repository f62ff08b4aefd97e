"""A Trainer's own `training_step` doesn't call `train()`, so a model from `from_pretrained` has no dropout. There is no
fault.

Today: step 1 is trained with dropout, and in step 2 the job exits with 3, since "this step reads
model.bert.embeddings.dropout.training". 0.2.0 ended with the stock Trainer's weights.

Right: it ends with the stock Trainer's model (D105, D126).

Cause: since the fix of 3910, `TrainerRun.compute` in transformers/_run.py calls `model.train()`, which the stock
Trainer does only in `training_step`.

Control: it has the stock `training_step`, and a model without dropout.
"""

from lib_4141 import expect_the_stock_model

from harness import CONTROL, main


def run(lab):
    expect_the_stock_model(lab, HABIT="none" if CONTROL else "own step", DROPOUT=0.1 * (not CONTROL))


main(run)
