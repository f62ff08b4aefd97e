"""Two workers train under Lightning, and then test on 48 samples. `test_step` counts them, and the line after
`trainer.test` adds the counts up with `strategy.reduce`. There is no fault.

Today: the sum is 96, and nothing warns. Any count of errors is multiplied by the number of workers. 0.2.0 gave 48.

Right: it is 48 as under DDP, or the call gets a `UsageError` (D105, D126, B9).

Cause: each worker tests on all of the data. Since the fix of 3506, `InstepStrategy.reduce` in lightning/_strategy.py
adds up all workers' values as soon as `trainer.evaluating` is false again.

Control: `test_step` logs the counts, as a sum.
"""

from lib_1401 import is_refused

from harness import CONTROL, expect, main


def run(lab):
    options = {"program": "p3701_test_counts.py", "LOGS": int(CONTROL)}
    if is_refused(lab.alone("machine", "--min-workers", 2, workers=2, **options)):
        return
    totals = [each["total"] for each in lab.notes("totals")]
    expect(totals == [48, 48], f"the 48 test samples are counted as {totals}")


main(run)
