"""A job has taken 80 steps of a schedule of 100, and `--adopt-settings` lengthens that to 110. There is no fault.

1. The scheduler is a warm-up that hands over to a cosine, as in the package warmup-scheduler. Its own `last_epoch`
stays at 5.
2. It is a `LambdaLR` with a partial, as all those of transformers are, in a job that began with `start_step=50_000`, as
in scenario 1313.

Today: in the first, the cosine begins again, and the rate goes back to its peak. 0.2.0 got this one right. In the
second, the schedule is run 50,080 steps forward, and the rest of the job trains at a rate of 0. Neither gets a warning.

Right: the job keeps its counts, and the new schedule is run forward to where the old one was (D179).

Cause: `Adoption._count` in python/instep/torch/_adoption.py guesses how often the job has stepped the scheduler. It
takes `last_epoch`, or the job's step if a number in a partial has changed.

Control: the warm-up goes on counting, and the job begins at step 0.
"""

from lib_1301 import is_refused, run

from harness import CONTROL, expect, main


def check(lab, habit, start):
    program = {"HABIT": habit, "START": start}
    is_refused(run(lab, "p2104_schedules.py", STEPS=80, **program))
    machine = run(lab, "p2104_schedules.py", "--adopt-settings", start + 80, STEPS=85, NEW=1, **program)
    expect(not is_refused(machine), "the adoption was refused")
    rates = {it["step"]: it["rate"] for it in lab.notes("steps")}
    expect(
        rates[80] < rates[82] < 2 * rates[80],
        f"a tenth more steps took the rate from {rates[80]:.5f} to {rates[82]:.5f}",
    )


def warm_up_that_hands_over(lab):
    check(lab, "warm_up", 0)


def schedule_from_a_start_step(lab):
    check(lab, "partial", 0 if CONTROL else 50_000)


main(warm_up_that_hands_over, schedule_from_a_start_step)
