# The sanity check had no rank zero

Status: fixed.

- **Found by** an independent review of the newest fixes to the trainers.
- **How it showed.** A Lightning validation computes a score on rank 0 and broadcasts it, or makes a folder there. Every start failed in the sanity check, even with one worker. 0.2.0 finished.
- **Cause.** The fix of [3911](3911-sanity-check-overwrites-the-best-model.md) took rank 0 from every worker for all of the check.
- **Fix.** Each host's first worker has rank 0 in the check again, except in `on_validation_end` and `on_exception`, where models are saved. `save_checkpoint` writes nothing in any of its hooks.
- **Other options.** Leaving out `on_validation_end` would skip its cleaning up.
- **A failed attempt.** d52ba974 ran the check without rank 0, and again with it after an error. That kept every best model. But an independent review showed that a job then silently trained with a placeholder that nobody had replaced (4243), or with a layer that the first try had frozen (4241), and that work for the first validation was skipped (4242). It was undone.
- **Cost.** A hook other than `on_validation_end` that saves the best model by itself may overwrite it after a restart, as under 0.2.0, unless it asks for `trainer.sanity_checking`.
- **What is left.** Each worker does the check alone. So a broadcast of rank 0's result gives nothing in `on_validation_end`, or on a host's other workers. The review also showed the lost best model (4221), the failure in `on_validation_end` (4222), and a checkpoint that rank 0 lacks (4229). All have expected failures.
- **Test.** Scenarios 4144 and 4241 to 4243 in tests/attacks, and tests/test_lightning_before_fit.py.
- **Under [the trainers' contract](../trainers-contract.md),** the check runs inside the job, with its writer as rank 0, and only before step 1. That also ends 4221, 4222 and 4229.
