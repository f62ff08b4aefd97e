"""A NumPy program has a flat gradient and a dynamic loss scale. If a step overflows, `apply` skips the update and
halves the scale, as api.md asks. Every step also records the gradient's norm and moves an average of the weights.

Today: the first step in which one element overflows is undone, and the lower scale with it. So every later step
overflows too, and the job fails for good. 0.2.0 trained it to the end.

Right: an `apply` that skips the update keeps its lower scale, and the job finishes (D126, D134).

Cause: `is_divided` in crates/worker/src/non_finite.rs takes the moved averages for an update by the gradient.
`is_spread` then takes the recorded norm for a bias that the one bad element has reached.

Control: the norm is not recorded.
"""

from lib_1401 import errors_of

from harness import CONTROL, expect, main, need


def run(lab):
    machine = lab.alone("job", program="p3305_loss_scale.py", RECORDS=int(not CONTROL))
    need(machine.ended, "the run to end", 120)
    last = lab.notes("scales")[-1]
    expect(
        machine.poll() == 0,
        f"the loss scale has stayed at {last['scale']} until step {last['step']}: {errors_of(machine)[:1]}",
    )


main(run)
