# A writer that wakes up still calls `on_save`

Status: fixed.

- **Found by** an independent review of the clients and connectors.
- **How it showed.** The writer was paused in the save of step 4, and woke at step 18. Its callback made checkpoint-4 again, without weights, and the next save deleted checkpoint-16 in its place.
- **Cause.** `save_in_job` in python/instep/_trainers/saving.py returns in silence when the job has gone on, and the worker stays the writer for that step's callbacks.
- **Fix.** A writer that learns in a save or a log that the job has gone on is no longer the main process. It may be paused inside a callback too, so the rotation goes by the times of the Trainer's own files.
- **Cost.** At first only folders with a trainer_state.json were rotated, which [could fill the disk](3510-slim-checkpoints-are-never-rotated.md).
- **Test.** Scenario 3108 in tests/attacks.
