# A batch of `None` ended the job

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** `training_step` got `None`, in every restart.
- **Cause.** The loop lacked Lightning's test for it.
- **Fix.** The batch is skipped with a warning.
- **Test.** Scenario 1410 in tests/attacks, and tests/test_trainers_together.py.
- **Cost.** A step whose batches are all `None` still counts in `global_step`, where stock Lightning leaves it out.
