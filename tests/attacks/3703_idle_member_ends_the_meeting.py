"""Three workers share two batches a step under Lightning, without checkpoints, so one is idle. `on_train_batch_end`
averages three numbers with `strategy.reduce`. After `fit`, all add up their counts of samples. There is no fault.

Today: the last step stalls for 15 s. Then `reduce` and `broadcast` give each worker its own value, and nothing warns.

Right: each gets the sum of 12 and the same broadcast, or a `UsageError` (D105, B9).

Cause: the idle member skips the hook, and goes on to `Meeting.__init__` in _trainers/meeting.py. Its exchanges and the
hook's leave each other out after 5 s each, so the members never agree on one meeting.

Control: the numbers are logged instead, so nothing is refused.
"""

from lib_1401 import is_refused

from harness import CONTROL, expect, main

BATCH = 4


def run(lab):
    options = {"program": "p3703_idle_member.py", "BATCH": BATCH, "METRICS": 3, "LOGS": int(CONTROL)}
    if is_refused(lab.alone("machine", "--min-workers", 3, workers=3, **options)):
        return
    totals = [each["total"] for each in lab.notes("ends")]
    expect(totals == [3 * BATCH] * 3, f"the sums of all workers' samples are {totals}")
    expect(len({each["chosen"] for each in lab.notes("ends")}) == 1, "the broadcast has given different values")


main(run)
