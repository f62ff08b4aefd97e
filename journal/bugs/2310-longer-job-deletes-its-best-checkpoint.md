# A job that was made longer deleted its best checkpoint

Status: fixed.

- **Found by** an independent test of the trainers' fixes.
- **How it showed.** It forgot that its old last step was the best.
- **Cause.** That verdict was read back only after an evaluation, which the longer job did not repeat.
- **Fix.** A worker that has caught up also reads it from the step's checkpoint, if that has the job's own logs or has replaced the earlier best.
- **Test.** Scenario 2310 in tests/attacks.
- **Cost.** A job with no log and no best checkpoint before that step can't tell the checkpoint from an earlier experiment's, and still forgets it.
