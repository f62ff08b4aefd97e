# A notice overwrote a checkpoint

Status: fixed.

- **Found by** an independent review of the newest fixes to the trainers.
- **How it showed.** With Lightning's `save_on_exception` and a file name without the step, a notice made a fork overwrite the old job's checkpoint. Or it replaced the best checkpoint with weights that were never validated.
- **Cause.** `ModelCheckpoint.on_exception` doesn't ask whether its name is free, and runs after the job is closed.
- **Fix.** The name gets a version, as in best-v1.ckpt, unless it is free, or the file is this job's and no callback keeps it for its metric. A fork also counts versions for its last.ckpt there.
- **Cost.** That file stays beside the best one. Later notices write over it.
- **Test.** Scenario 4148 in tests/attacks.
