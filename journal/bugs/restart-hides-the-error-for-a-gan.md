# A restart hides the error for a GAN that doesn't freeze

**Status:** open.

**How it showed.** An independent review ran [scenario 509](509-gan-that-freezes-its-generator.md) with the default of three restarts, where the scenario has none.
The loop got its `UsageError` in step 4. The worker was restarted, and committed three more wrong steps before each further error, twelve in all. A job
that ends within those steps exits with 0 and a wrong model. That breaks D75.

By reading, a GAN whose error comes after ten steps and 30 s never uses its restarts up. One that trains its discriminator five times as often gets it in step 12.

**Cause.** The check in `python/instep/torch/_passes.py` needs several steps of one process, and its error is a plain `UsageError`. Only the errors for
[a changed state](501-restart-hides-a-usage-error.md) keep the launcher from restarting the worker.

**Fix.** None yet.

**Test.** `tests/test_torch_restarts.py`, which is expected to fail.
