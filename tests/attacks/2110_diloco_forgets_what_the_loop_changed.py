"""Two loops with `local_steps=10` each make a lasting change. One lowers the rate at the top of two steps, and one sets
a dropout rate in one step. Each takes 300 local steps, and is then run again for ten more.

Today: nothing is refused, and the restart silently goes back to the program's first value, such as a rate that is a
hundred times too high. A joiner likewise trains with another rate than the others.

Right: the `UsageError` that each gets without `local_steps` (D72, D74), or a restart that goes on as if it had never
stopped (D73).

Cause: `LocalJob._steps` in python/instep/torch/_diloco.py compares only `lr`, and only from `advance` to the end of the
loop's body. `Leftovers` watches the outer copy of the model.

Control: no `local_steps`.
"""

import math

from lib_1301 import run

from harness import expect, main, need


def check(lab, habit):
    for until in 300, 310:
        machine = run(lab, "p2110_changes.py", HABIT=habit, UNTIL=until)
        if machine.poll() and "UsageError" in machine.log():
            return
    values = {it["step"]: it[habit] for it in lab.notes("steps")}
    need(lambda: 301 in values, "the second run's steps", 0)
    before, after = values[300], values[301]
    expect(math.isclose(before, after, rel_tol=0.01), f"a restart set it back from {before:.3f} to {after:.3f}")


def rate(lab):
    check(lab, "rate")


def dropout(lab):
    check(lab, "dropout")


main(rate, dropout)
