"""A Lightning module has a backbone in `eval()`, as `from_pretrained` leaves it, and calls `train()` in
`on_train_start`. There is one worker and no fault.

Today: step 2 ends the job with exit code 3, as it "reads model.backbone.1.training, which an earlier step has changed".
But every process runs that hook, so a worker that starts now would not have the old value.

Right: it trains (D105). The manual's table of refusals doesn't have it.

Cause: `Run.begin` calls the first hooks inside the first step, after `Leftovers.begin_loop` has noted the first values.

Control: it calls `train()` in `on_fit_start`.
"""

from lib_1401 import errors_of
from lib_3905 import PROGRAM

from harness import CONTROL, expect, main, need


def run(lab):
    job = lab.alone("job", program=PROGRAM, HABIT=f"train in {'on_fit_start' if CONTROL else 'on_train_start'}")
    need(job.ended, "the job to end", 280)
    expect(job.poll() == 0, f"a mode from the first hook is refused: {errors_of(job)[:1]}")


main(run)
