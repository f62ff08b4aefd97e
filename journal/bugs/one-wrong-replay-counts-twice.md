# One wrong replay is counted as two drifts

Status: fixed.

**How it showed.** Seed 601079661 of the full sweep on `b35971f`. A worker that had replayed a step wrongly twice was given up with the error that its state "has drifted from the job's 3 times".
No wrong step was committed and none was lost.

**Cause.** A learner had a wrong state that it had not checked yet, and hashed it for a snapshot. The leader found the hash wrong. Before the host heard of that, the learner had found the same
fault itself and had been sent a snapshot to load. `ToHost::Heal` names a worker but not the state that was wrong, and the host merged two findings only until it sent the load (`Worker::heal` in `host/workers/mod.rs`).
So the late verdict counted as another drift, and made the worker load again.

**Fix.** The leader judges a state only by its hashes or its bytes. So the host ignores a verdict, or word of a tie, for a worker that has given neither since it was last sent a snapshot to load (`Worker::may_be_judged`).
A verdict comes before any later order on the same link, so it can hardly be overtaken by hashes of the new state. If it is, it counts as before.

**Test.** `a_wrong_replay_counts_once_if_both_a_snapshot_and_the_worker_find_it` in `crates/sim/tests/scripts/result_hashes.rs`, which fails without the fix. It holds the verdict back until the second wrong replay has been replaced.
The leader orders that snapshot in only some timings, 2 of the first 16, so the script plays 64 fixed ones. Those 16 passed when the verdict was never delivered. No script was found that forces the snapshot in every timing.

**Cost.** None. No message has changed.

**Review.** An independent review saw the script fail without the fix, and looked for a verdict that is wrongly ignored. It found none: a worker that is wrong after its load shows that in its next hash, which makes it subject to verdicts again.
