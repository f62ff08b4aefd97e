"""A job's `on_apply` has lowered the rate to 0 over its 50 steps. The job is then run on with `--adopt-settings`, by a
program that has no schedule and a constant rate of 0.001. There is no fault.

Today: all further steps have a rate of 0, and the job finishes with 0 and without a warning. Any other schedule by hand
leaves its last factor on the new rate for good. 0.2.0 took the program's rate.

Right: the job takes the new program's settings (D179, D126).

Cause: `Adoption.adopt` in python/instep/torch/_adoption.py scales a rate that steps have changed by the new rate over
the first, although nothing will set it again.

Control: the first program lowers the rate by a scheduler.
"""

from lib_1301 import is_refused, run

from harness import CONTROL, expect, main


def constant_rate(lab):
    habit = "decay by a scheduler" if CONTROL else "decay by hand"
    expect(not is_refused(run(lab, "p2111_rates.py", HABIT=habit, RATE=0.01, UNTIL=50)), "the first run was refused")
    if is_refused(run(lab, "p2111_rates.py", "--adopt-settings", 50, HABIT="constant", RATE=0.001, UNTIL=100)):
        return
    rate = lab.notes("steps")[-1]["rate"]
    expect(rate == 0.001, f"a program with a constant rate of 0.001 has trained with {rate}")


main(constant_rate)
