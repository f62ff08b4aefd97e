"""A job has a warm-up as its `scheduler`, and a `ReduceLROnPlateau` in `extra_state`, which has cut the rate twice by
ten. The user halves the optimizer's rate, with `--adopt-settings`. There is no fault.

Today: the rate rises fiftyfold, without a warning. A change to any setting of either scheduler, such as the patience,
also undoes the cuts.

Right: the job keeps its counts, and a rate that `on_apply` sets is scaled by the new rate over the old (D179,
docs/pytorch.md).

Cause: `Adoption._run_schedules` in python/instep/torch/_adoption.py begins at the program's rate, and runs only the
schedulers that need no argument. `adopt` keeps the plateau's factor only if there is no other scheduler.

Control: no warm-up.
"""

import math

from lib_1301 import is_refused, run

from harness import CONTROL, expect, main


def half_the_rate(lab):
    habit = "plateau" if CONTROL else "warm-up and plateau"
    expect(not is_refused(run(lab, "p2111_rates.py", HABIT=habit, RATE=0.01, UNTIL=50)), "the first run was refused")
    if is_refused(run(lab, "p2111_rates.py", "--adopt-settings", 50, HABIT=habit, RATE=0.005, UNTIL=55)):
        return
    rates = {it["step"]: it["rate"] for it in lab.notes("steps")}
    expect(math.isclose(rates[52], rates[50] / 2), f"halving the rate took it from {rates[50]:.5f} to {rates[52]:.5f}")


main(half_the_rate)
