# A paused writer destroyed the best checkpoint

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** A writer that woke after the job had gone on wrote step 4 over best.ckpt, or pruned checkpoint-12.
- **Cause.** It wrote and deleted under the final names. The leader could give its work to another member, but could not stop it.
- **Fix.** A worker writes in a hidden draft folder, and publishes and deletes only by renames from and into it. Before that, the leader's reply tells it whether the job has gone past its step. Whoever publishes first takes away all drafts of this and earlier steps. So a draft either existed then and is gone, or was made later and fails the check.
- **Test.** Scenario 1803 in tests/attacks. tests/test_trainers_parts.py pauses a writer after its check.
- **Cost.** Three round trips to the leader for each save, and `AsyncCheckpointIO` waits. In a bucket a rename is a copy, and a deletion is only checked just before it is sent. A plugin that keeps its files elsewhere, or deletes them itself, is only checked before it begins.
- **Other options.** A check alone leaves a window between it and the rename. `job.committed` can't serve as the check, since a worker never hears of a step that it is not given. A lasting marker would add a file to the user's folder.
