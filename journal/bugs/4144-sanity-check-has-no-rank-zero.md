# The sanity check had no rank zero

- **Found by** an independent review of the newest fixes to the trainers.
- **How it showed.** A Lightning validation computes a score on rank 0 and broadcasts it, or makes a folder there. Every start failed in the sanity check, even with one worker. 0.2.0 finished.
- **Cause.** The fix of [3911](3911-sanity-check-overwrites-the-best-model.md) took rank 0 from every worker for all of the check.
- **Fix.** Each host's first worker has rank 0 in the check again, except in `on_validation_end` and `on_exception`, where models are saved. `save_checkpoint` writes nothing in any of its hooks.
- **Other options.** Leaving out `on_validation_end` would skip its cleaning up. Running the check again after an error would call the hooks before the error twice.
- **Cost.** A hook other than `on_validation_end` that saves the best model by itself may overwrite it after a restart, as under 0.2.0, unless it asks for `trainer.sanity_checking`.
- **What is left.** Each worker does the check alone. So a broadcast of rank 0's result gives nothing in `on_validation_end`, or on a host's other workers. Both have expected failures.
- **Test.** Scenario 4144 in tests/attacks, and tests/test_lightning_before_fit.py.
