# A lone member's drift becomes the model, unless the job logs to a directory

Status: open.

- **Found by** an independent test of the fixes. Release 0.3.0 has it too.
- **How it showed.** One of two hosts left, the other's `apply` went wrong once, and a new host joined 2 s later. Both finished with a weight that was off by 1000, and exited with 0.
- **Cause.** A snapshot of the member replaces its steps before the joiner has replayed them. Without a store, the joiner's own arrival makes the job lack copies, and `Snapshots::needs_repair` orders one at once. Under `--save snapshots` there is no log to hold. In a bucket nothing is held, [since its room is not known](7703-lone-members-log-fills-the-store.md).
- **What a fix needs.** Without a store, the repair must copy the old snapshot and the log, or wait for the replay while the job has one copy. `--save snapshots` would have to log, as `--save-every` does. A bucket needs room that is reserved for the snapshot that ends the hold. None was tried.
- **Test.** Scenario 7707 is expected to fail. It has no case with a bucket.
