"""A Lightning validation leaves some work to rank 0: it computes a score and broadcasts it, or it makes the folder for
all ranks' predictions. The job has one worker, and the default sanity check. There is no fault.

Today: every start fails in the sanity check, where the broadcast gives `None` and the folder is missing. 0.2.0 ran both
to the end, and the changelog has no step for them.

Right: the job finishes, as stock Lightning does (D105, D126).

Cause: since the fix of 3911, `InstepStrategy.barrier` in lightning/_strategy.py gives every worker the rank 1 there.

Control: there is no sanity check.
"""

from lib_1401 import errors_of

from harness import CONTROL, expect, main, need


def finish(lab, habit):
    job = lab.alone("job", "--restarts", 0, program="p4144_rank_zero.py", HABIT=habit, SANITY_STEPS=2 * (not CONTROL))
    need(job.ended, "the job to end", 280)
    expect(job.poll() == 0, f"the job has failed: {errors_of(job)[:1]}")


def broadcast_of_a_score(lab):
    finish(lab, "broadcast")


def folder_for_predictions(lab):
    finish(lab, "folder")


main(broadcast_of_a_score, folder_for_predictions)
