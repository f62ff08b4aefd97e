"""Two workers train under Lightning. A moving average in a buffer, which the loss uses, is updated after each step. The
worker that is not the writer is killed after step 3, and is started again.

Once: `on_train_batch_end` made the update, and the joiner computed step 4 with the old average, in silence.

Right: an update in that hook is refused, with a hint. In `on_apply`, the weights are those of a run without the fault
(D105, B9).

Control: nobody is killed.
"""

from lib_1401 import expect_refusal
from lib_4221 import finish

from harness import CONTROL, expect, main

PROGRAM = "p3507_teacher.py"


def in_on_apply(lab):
    faults = {"calm": "", "faulty": "" if CONTROL else "dies"}
    machines = [finish(lab, name, PROGRAM, 2, 1, FAULT=fault, TEACHES="on_apply") for name, fault in faults.items()]
    calm, faulty = (lab.notes("ends", [it])[0]["weights"] for it in machines)
    gap = max(abs(a - b) for a, b in zip(calm, faulty, strict=True))
    expect(gap < 1e-5, f"the loss of a worker has changed the weights by up to {gap:.4f}")


def in_the_hook(lab):
    machine = lab.alone("machine", "--min-workers", 2, workers=2, program=PROGRAM, TEACHES="hook")
    expect_refusal(machine, "the buffer teacher in on_train_batch_end", "on_apply=")


main(in_on_apply, in_the_hook)
