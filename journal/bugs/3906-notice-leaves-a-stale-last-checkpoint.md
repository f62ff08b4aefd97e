# A notice left a stale last.ckpt

Status: open.

- **Found by** an independent review of the trainers.
- **How it showed.** With `save_last` and `save_on_exception`, a notice before Lightning's first checkpoint left last.ckpt at that step for good. The final model was in last-v1.ckpt.
- **Cause.** `on_exception` saves after the job is closed, so the job took that file for an earlier experiment's.
- **Fix.** That file has a stamp with the job's id, and its name then counts as free.
- **Cost.** One more read of a file's start for each name that is tried.
- **What is left.** A second notice before the first checkpoint leaves a last-v1.ckpt of its step beside the right last.ckpt.
- **Test.** Scenario 3906 in tests/attacks. Scenario 3917 has what is left, and is expected to fail.
