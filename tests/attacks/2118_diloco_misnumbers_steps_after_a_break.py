"""A job with `local_steps=10` trains in epochs of 25 steps, each a loop that ends by `break`. There is no fault.

Today: the second loop's first five steps all have the number 30, and so that step's rate. Steps 26 to 29 never come, so
what the loop does by their numbers is left out, and what it does in step 30 is done five times.

Right: another loop may follow a `break` (D26), and `step.number` and the scheduler count local steps (D183).

Cause: `LocalJob._plan` in python/instep/torch/_diloco.py takes every sample that is left of a step that comes again for
a lost worker's, and gives it the last number.

Control: epochs of 20 steps.
"""

from lib_1301 import is_refused, run

from harness import CONTROL, expect, main


def epochs(lab):
    expect(not is_refused(run(lab, "p2118_epochs.py", LENGTH=20 if CONTROL else 25)), "the loops were refused")
    numbers = {it["step"] for it in lab.notes("steps")}
    missing = sorted(set(range(1, max(numbers))) - numbers)
    expect(not missing, f"these local steps never came: {missing}")


main(epochs)
