"""Two workers train an epoch of 48 samples under Lightning. Each counts its own, and `on_train_end` adds the counts up
with `strategy.reduce`. There is no fault.

Today: the sum of 24 and 24 is 24, and nothing warns. `barrier` and `broadcast` do reach the other worker there.

Right: it is 48 as under DDP, or the call gets a `UsageError` (D105, B9).

Cause: `InstepStrategy.reduce` in lightning/_strategy.py returns its argument once the job is closed, and never asks the
`Meeting`.

Control: `training_step` logs the counts, as a sum over the epoch.
"""

from lib_1401 import is_refused

from harness import CONTROL, expect, main


def run(lab):
    options = {"program": "p3504_lightning.py", "HABITS": "logs" if CONTROL else "end"}
    if is_refused(lab.alone("machine", "--min-workers", 2, workers=2, **options)):
        return
    totals = [each["total"] for each in lab.notes("totals")]
    expect(totals == [48, 48], f"the sums of all workers' samples are {totals}")


main(run)
