# DiLoCo forgets what the loop has changed

Status: fixed.

- **Found by** an independent review of the clients and connectors.
- **How it showed.** Under DiLoCo, a rate that the loop cuts before `advance`, or a dropout rate that it sets once, is not refused, and a restart silently undoes it.
- **Cause.** `LocalJob._steps` (python/instep/torch/_diloco/job.py) compares rates only after `advance`, and `Leftovers` watches the outer copy.
- **Fix.** `Guard` and `Leftovers` watch the worker's own model and optimizers, so both loops are refused.
- **Test.** Scenario 2110, and `tests/test_diloco_local_steps.py`.
