"""Two workers train with `local_steps=10` and an optimizer that keeps master weights, as those for 16-bit models do.
The job takes 300 local steps, and is then run again for ten more. There is no fault.

Today: the job's weights are loaded into the model, but the optimizer's copy is still the program's first. The first
local step writes that over the model, and the difference counts as movement. So the first step after a restart throws
all training away, and the job finishes with 0. A joiner does the same with its share, and even without either, no
worker ever goes on from the average.

Right: the job's step has the movement of its local steps (D106), and a restart goes on from the job's weights (D73), or
a `UsageError`.

Cause: `LocalTraining.reset` in python/instep/torch/_local_training.py loads only the model, and nothing checks that the
inner optimizer starts from the weights that it is given. Without `local_steps`, the same optimizer is saved and works.

Control: plain SGD, which takes the same steps.
"""

from lib_1301 import is_refused, run

from harness import expect, main


def run_on(lab):
    for until in 300, 310:
        if is_refused(run(lab, "p2102_master_weights.py", workers=2, UNTIL=until)):
            return
    before, after = (lab.notes("ends")[at]["weight"] for at in (0, -1))
    expect(
        after > before,
        f"a weight that is trained from 0 to 1 fell from {before:.3f} to {after:.3f} in the step after a restart",
    )


main(run_on)
