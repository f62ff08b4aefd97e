# The stop of a finished job is hidden

Status: open.

- **Found by** an independent check of 0.3.0.
- **How it showed.** Later hosts exit with 0 and take no step, while `status` says that the job is not stopped.
- **Cause.** `is_stopped_early` is false for a closed job, while admission looks at `stopped`.
- **Fix.** None has been tried. Take both from one fact.
- **Test.** Scenario 6205, which is expected to fail.
- **Cost.** None yet.
