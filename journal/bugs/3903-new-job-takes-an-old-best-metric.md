# A new job took an earlier experiment's best metric

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** A Trainer's script was run as a new job in the same folder, with another `metric_for_best_model`. It took the old job's accuracy for its own best loss, and ended with the weights of step 2 in place of 8.
- **Cause.** Since [2310](2310-longer-job-deletes-its-best-checkpoint.md), `recall_best` took a checkpoint for the job's own if the earlier logs were equal, as those of any run with the same seed are.
- **Fix.** A checkpoint that is saved as the best has the job's id in a hidden file. The logs decide only until a job of 0.2.0 has taken its first step under this version.
- **Cost.** A file `.instep-job` in those checkpoints. If a callback removes it, a restart recalls the verdict only if the earlier best checkpoint is gone.
- **Test.** Scenario 3903 in tests/attacks.
