# A restart hides the error for a GAN that doesn't freeze

**Status:** partly fixed. The last two sentences say what is left.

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

It also found that a member which had joined later, and had taken too few steps to see the mistake, passed for a sound one. It committed further wrong steps, and finished with 0.
No fault of one machine causes this error, so it now has a ledger entry of its own, after which every member gets the error. `test_nor_does_a_member_that_has_joined_later` fails without that.
If the first worker to see the mistake stays in its `with` block until it is removed as late, the others still go on until they see it themselves, and may finish with 0 first: a second review ran that, and
`test_nor_does_a_first_worker_that_lingers_after_its_error` is expected to fail. By reading, the same happens if its host is lost just then.
