"""A Lightning program changes `trainer.gradient_clip_val` as it trains, which the stock trainer reads in every step.

With an `on_before_optimizer_step`, `apply` reads it too, but no replay sets it. Without one, the change is ignored.

Right: the job resumes after a kill (B3) and has the stock trainer's weights (D105), or the program is refused.
The controls leave the value alone.
"""

import sys

from harness import CONTROL, PROGRAMS, expect, main, need
from lib_7303 import expect_resume

PROGRAM = "p7602_clips.py"


def before_the_optimizer(lab):
    expect_resume(lab, PROGRAM, "none" if CONTROL else "each step")


def without_that_hook(lab):
    settings = {"HABIT": "none" if CONTROL else "each epoch", "KILLS": ""}
    stock = lab.spawn("stock", [sys.executable, PROGRAMS / PROGRAM], STOCK=1, **settings)
    machine = lab.alone("job", program=PROGRAM, **settings)
    need(lambda: stock.ended() and machine.ended(), "the runs to end", 200)
    if CONTROL or "UsageError" not in machine.log():
        ours, theirs = (lab.notes("ends", [each])[0]["weights"] for each in (machine, stock))
        distance = max(abs(one - other) for one, other in zip(ours, theirs, strict=True))
        expect(distance < 1e-5, f"the job exited with 0, and a weight is {distance:.2f} from the stock trainer's")


main(before_the_optimizer, without_that_hook)
