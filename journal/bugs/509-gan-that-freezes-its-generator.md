# 509: A GAN that froze only its generator was never refused

Status: fixed.

**How it showed.** The generator's loss also trained the discriminator in every second step, and the run exited with 0.
An independent review of `17b4704` found it.

**Cause.** The check forgot which passes it had seen whenever a `requires_grad` flag changed, because after a thaw the same loss rightly
reaches more optimizers.

**Fix.** It keeps what it has seen for each pattern of flags, and compares two patterns once the loop has come back to both. One freeze and
one thaw stay sound. The error comes in step 4 of a GAN that alternates. No rule can refuse the first three, since they are exactly those of
a sound loop that freezes a trunk for one step.

**Test.** `tests/test_torch_saved_state.py::test_a_gan_that_freezes_only_its_generator_is_refused_and_one_freeze_and_thaw_is_not`, which
fails without the fix. Scenario 509 passes.

**Cost.** A loop that freezes and thaws a trunk repeatedly, with one optimizer for the trunk and one for the head, looks the same and now
needs `shared_losses=True`.

**Review.** An independent review tried a GAN with five steps of the discriminator to one of the generator, which was
refused in step 12, when its second step of the generator came. A GAN that freezes each half in turn, and a trunk that
is thawed layer by layer, were not refused.
