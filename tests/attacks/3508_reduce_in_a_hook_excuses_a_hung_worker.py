"""Three workers train under Lightning, and `on_train_batch_end` logs a mean over all of them. None has more
than one batch in a step. One worker hangs in `training_step`, as on a stuck device.

Today: the job stands still, since that worker is excused for 600 s.

Right: it is removed after three typical steps, and the others go on (D146, D126).

Cause: `InstepStrategy._members` in lightning/_strategy.py sets `has_exchanged` even for a call between two steps.
`FitRun._awaited_in_exchanges` then excuses the whole of every later step.

Control: the hook reduces nothing.
"""

from harness import CONTROL, expect, main, need, until


def run(lab):
    options = {"program": "p3507_teacher.py", "FAULT": "hangs", "WORKERS": 3, "ON_EPOCH": int(not CONTROL)}
    lab.alone("machine", "--min-workers", 2, workers=3, **options)
    need((lab.folder / "hung").exists, "the worker to hang", 200)
    has_gone_on = until(lambda: any(each["step"] > 4 for each in lab.notes("steps")), 30)
    expect(has_gone_on, "the job still waits for the hung worker after 30 s")


main(run)
