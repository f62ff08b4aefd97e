"""Two workers share three batches in each step under Lightning, as after the loss of one of three. `training_step`
agrees that the loss is finite, and `on_after_backward` averages a norm. There is no fault.

Once: the workers waited for each other in every step, for 5 s each time.

Right: the first call is refused, before a step is taken, since workers don't compute their batches together.

Control: the program makes neither call, and trains.
"""

from lib_1401 import expect_refusal, is_refused

from harness import CONTROL, expect, main


def run(lab):
    options = {"program": "p3504_lightning.py", "HABITS": "" if CONTROL else "agrees norms", "BATCH": 12}
    machine = lab.alone("machine", "--min-workers", 2, workers=2, **options)
    if CONTROL:
        return is_refused(machine)
    expect_refusal(machine, "strategy.reduce_boolean_decision in training_step", "global_step")
    expect({each["step"] for each in lab.notes("steps")} == {0}, "the job took a step before it was refused")


main(run)
