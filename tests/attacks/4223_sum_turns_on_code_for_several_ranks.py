"""A Lightning script adds a count up with `strategy.reduce`, and later calls `torch.distributed` only
`if trainer.world_size > 1`: in the same hook, or anywhere after `fit`. There are two workers and no fault.

Today: the job fails with "Default process group has not been initialized". 0.2.0 runs both to the end.

Right: it finishes (D105, D126).

Cause: since the fix of 4150, `world_size` in lightning/_strategy.py counts the workers after a sum. After `fit` no hook
or step ends that.

Control: it asks for a mean.
"""

from lib_4221 import LIGHTNING, finish

from harness import CONTROL, main

OPERATION = "mean" if CONTROL else "sum"


def in_a_hook(lab):
    finish(lab, "job", LIGHTNING, workers=2, HABIT="guard in a hook", OPERATION=OPERATION)


def after_fit(lab):
    finish(lab, "job", LIGHTNING, workers=2, HABIT="guard after fit", OPERATION=OPERATION)


main(in_a_hook, after_fit)
