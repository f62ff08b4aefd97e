# Smaller batches are refused if a trainer's loader has `drop_last`

Status: open. It is a refusal, and no model is wrong.

- **Found by** an independent test of the data.
- **How it shows.** A job on 100 rows goes from batches of 8 to batches of 4 with the same `global_batch`, as the manual allows. Both trainers get `StateMismatch`, since an epoch now has 100 samples and not 96.
- **Cause.** An epoch's samples and steps come from the present loader (python/instep/_trainers/epochs.py), and not from the job.
- **Fix.** None is in place. The trainers work out their last step and their schedule from the epoch's steps before they join, so they can't yet take that length from the job. Keep the batch size, or use one that leaves the same rest.
- **Test.** Scenario 7307 in tests/attacks is expected to fail.
