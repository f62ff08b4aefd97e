"""In `on_validation_epoch_end`, a Lightning callback calls `trainer.save_checkpoint`, and rank 0 then copies the file.
The job has one worker, the default sanity check and no fault.

Today: every start fails in the sanity check with `FileNotFoundError`. 0.2.0 runs it to the end.

Right: the job finishes, as stock Lightning does (D105, D126).

Cause: since the fix of 4144, that worker has `is_global_zero` in lightning/_strategy.py, but its `save_checkpoint`
returns without writing.

Control: the hook is `on_train_epoch_end`.
"""

from lib_4221 import LIGHTNING, finish

from harness import CONTROL, main


def run(lab):
    finish(lab, "job", LIGHTNING, HABIT="copy", HOOK="on_train_epoch_end" if CONTROL else "on_validation_epoch_end")


main(run)
