"""Two loops that were moved from plain PyTorch with a slip run with `local_steps=10`. One has kept its `zero_grad()`
between `backward` and `advance`. The other is a GAN that does not freeze its discriminator, as in scenario 509. There
is no fault.

Today: the first trains nothing at all, and in the second the generator's loss also trains the discriminator, so that it
learns nothing. Both finish with 0 and without a warning.

Right: the `UsageError` that both get without `local_steps` (D74, D75), or a trained model (B4, B9).

Cause: `LocalTraining.step` in python/instep/torch/_local_training.py takes whatever gradients it finds, and passes over
a step without any. The checks of `Gradients` and `Passes` see only the outer copy, and `join` drops `shared_losses`.

Control: the same loops without `local_steps`.
"""

from lib_1301 import run

from harness import expect, main, need


def check(lab, habit):
    machine = run(lab, "p2103_habits.py", HABIT=habit)
    if machine.poll() and "UsageError" in machine.log():
        return
    need(lambda: lab.notes("ends"), "the loop's end", 0)
    weights = lab.notes("ends")[0]["weights"]
    expect(all(weights), f"the job finished, and {weights.count(0)} of 2 layers were never trained")


def cleared_before_advance(lab):
    check(lab, "zero_grad")


def gan_that_does_not_freeze(lab):
    check(lab, "gan")


main(cleared_before_advance, gan_that_does_not_freeze)
