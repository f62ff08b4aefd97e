"""In `on_validation_end`, rank 0 of a Lightning job makes a folder, and after a barrier each rank writes its
predictions there. The job has one worker, the default sanity check and no fault.

Today: every start fails in the sanity check, since nobody has made the folder. 0.2.0 runs it to the end.

Right: the job finishes, as stock Lightning does (D105, D126).

Cause: the fix of 4144 leaves `_SAVING_HOOKS` in lightning/_strategy.py without a rank 0.

Control: the hook is `on_validation_epoch_end`.
"""

from lib_4221 import LIGHTNING, finish

from harness import CONTROL, main


def run(lab):
    finish(
        lab, "job", LIGHTNING, HABIT="predictions", HOOK="on_validation_epoch_end" if CONTROL else "on_validation_end"
    )


main(run)
