"""A callback of the Trainer tries the model out, between `was_training = model.training` and
`model.train(was_training)`. The model begins in `eval()`, as `from_pretrained` leaves it. There is one worker and no
fault.

Today: the job ends with exit code 3, as it "reads model.training, which an earlier step has changed". That change was
the Trainer's own `model.train()`.

Right: it trains (D105). The manual's table of refusals doesn't have it.

Cause: `TrainerRun` joins with the model in `eval()`, so torch/_leftovers.py traps `training` until each step's
`training_step`, and the callbacks come before that.

Control: the callback ends with `model.train()`, and doesn't read the mode.
"""

from lib_1401 import errors_of
from lib_3901 import PROGRAM

from harness import CONTROL, expect, main, need


def run(lab):
    job = lab.alone("job", program=PROGRAM, PREVIEW="sets the mode" if CONTROL else "restores the mode")
    need(job.ended, "the job to end", 280)
    expect(job.poll() == 0, f"a callback that reads the mode is refused: {errors_of(job)[:1]}")


main(run)
