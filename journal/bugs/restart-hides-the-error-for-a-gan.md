# A restart hides the error for a GAN that doesn't freeze

**Status:** partly fixed. A member that has joined later still goes on.

**How it showed.** An independent review ran [scenario 509](509-gan-that-freezes-its-generator.md) with the default of three restarts, where the scenario has none.
The loop got its `UsageError` in step 4. The worker was restarted, and committed three more wrong steps before each further error, twelve in all. A job
that ends within those steps exits with 0 and a wrong model. That breaks D75.

By reading, a GAN whose error comes after ten steps and 30 s never used its restarts up. One that trains its discriminator five times as often gets it in step 12.

**Cause.** The check in `python/instep/torch/_passes.py` needs several steps of one process, and its error was a plain `UsageError`. Only the errors for
[a changed state](501-restart-hides-a-usage-error.md) kept the launcher from restarting the worker.

**Fix.** That error is now of the same kind, so the worker is not restarted and no other goes on in its place. So are the adapter's two other errors that take a step to show: for a `backward`
after `commit`, and for a loop that accumulates gradients over its turns. The adapter's remaining errors come again from any process, before it commits the step.

**Cost.** The mended program needs `--mended` to go on from the steps that were committed before the error.

**Test.** `tests/test_torch_restarts.py`, whose three cases fail without the fix.

**Review.** An independent review ran the GAN on two hosts of two workers, with a store and without. Both hosts exited with 3, also when they were started again, and the mended program
went on with `--mended`. A GAN that freezes both halves was not refused. By reading, a loop that catches an exception after `backward` and goes on, in two steps in a row, now also ends its host's run for good.

**Open.** A member that has taken too few steps to see the mistake counts as sound, as if the other had had a fault of its own. It commits further wrong steps, and if the job ends within those, it exits with 0
while the other host exits with 3. A fix must record these errors apart from a changed state, for all later steps, and before the failing member is removed. That has not been tried.
`test_nor_does_a_member_that_has_joined_later` is expected to fail.
