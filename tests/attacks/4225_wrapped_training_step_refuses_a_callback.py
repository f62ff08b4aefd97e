"""A subclass of the Trainer wraps the stock `training_step`, as TRL's do. A callback tries the model out, between
`was_training = model.training` and `model.train(was_training)`. The model begins in `eval()`. There is no fault.

Today: the job exits with 3, since "this step reads model.training". It finished between the fixes of 3910 and 4142.

Right: it trains (D105).

Cause: `_accept_mode` in transformers/_run.py does nothing under any override of `training_step`, also one that calls
the stock method.

Control: there is no subclass.
"""

from lib_4221 import TRAINER, finish

from harness import CONTROL, main


def run(lab):
    finish(lab, "job", TRAINER, HABIT="preview", **{} if CONTROL else {"OWN_STEP": 1})


main(run)
