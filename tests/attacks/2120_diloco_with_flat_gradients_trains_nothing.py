"""An optimizer whose gradients are views of one buffer, as in scenario 1608, is used with `local_steps=10`. There is no
fault.

Today: the job trains nothing, and finishes with 0 and without a warning.

Right: a trained model (B9), or the `UsageError` that it gets without `local_steps`.

Cause: `LocalTraining.begin_step` in python/instep/torch/_local_training.py sets each `.grad` to `None`, and
`check_gradients_are_not_held` sees only the outer copy of the model.

Control: no `local_steps`.
"""

from lib_1301 import run

from harness import expect, main, need


def flat_gradients(lab):
    machine = run(lab, "p2120_flat_gradients.py")
    if machine.poll() and "UsageError" in machine.log():
        return
    losses = [it["loss"] for it in lab.notes("steps")]
    need(lambda: len(losses) == 100, "100 steps", 0)
    expect(losses[-1] < losses[0], "the job finished, and its loss has never changed")


main(flat_gradients)
