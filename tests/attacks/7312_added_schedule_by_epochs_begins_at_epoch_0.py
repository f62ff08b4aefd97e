"""A Lightning job trains 8 of its 12 epochs at a constant rate. It then gets a cosine schedule, with Lightning's
default interval of an epoch, once with `--adopt-settings` and once without. An epoch is one step.

Right: with the flag, the schedule is run forward to the job's step (D179). Without, the program is refused (D122). The
control's schedule has the interval "step".
"""

import math

from harness import CONTROL, expect, main, need
from lib_1401 import errors_of

PROGRAM = "p7312_schedule.py"


def change(lab, *flags):
    for own_flags, settings in ((), {"EPOCHS": 8}), (flags, {"EPOCHS": 12, "INTERVAL": "step" if CONTROL else "epoch"}):
        machine = lab.alone("job", *own_flags, program=PROGRAM, **settings)
        need(machine.ended, "the run to end", 200)
        need(lambda: lab.notes("rates"), "the first run's steps", 0)
    return machine, [it["rate"] for it in lab.notes("rates") if it["epoch"] == 11]


def with_the_flag(lab):
    machine, rates = change(lab, "--adopt-settings", 8)
    expect(rates, f"the run failed: {errors_of(machine)[-1:]}")
    right = 0.01 * (1 + math.cos(math.pi * 11 / 12)) / 2
    expect(math.isclose(rates[0], right), f"the last epoch has a rate of {rates[0]:.2g}, and not {right:.2g}")


def without_the_flag(lab):
    machine, rates = change(lab)
    expect("StateMismatch" in machine.log(), f"the job took another schedule in silence, up to the rate {rates}")


main(with_the_flag, without_the_flag)
