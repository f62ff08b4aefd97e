# DiLoCo tells on_apply of a local skip

Status: fixed.

- **Found by** an independent review of the clients and connectors.
- **How it showed.** Under DiLoCo, with an `on_apply` that reads `job.skipped`, the committed steps after one bad sample could not be replayed.
- **Cause.** `LocalJob.__getattr__` (python/instep/torch/_diloco/job.py) answers for the last local step, also in `on_apply`.
- **Fix.** In `on_apply`, `job.skipped` and `job.grad_norm` are those of the job's step.
- **Test.** Scenario 2115.
