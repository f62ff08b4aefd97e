# One wrong replay is counted as two drifts

**Status:** open.

**How it showed.** Seed 601079661 of the full sweep on `b35971f`. A worker that had replayed a step wrongly twice was given up with the error that its state "has drifted from the job's 3 times".
No wrong step was committed and none was lost. The seed passes on `bbec2ff`, where the script below still shows the bug.

**Cause.** A learner had a wrong state that it had not checked yet, and hashed it for a snapshot. The leader found the hash wrong. Before the host heard of that, the learner had found the same
fault itself and had been sent a snapshot to load. `ToHost::Heal` names a worker but not the state that was wrong, and the host merges two findings only until it sends the load (`Worker::heal` in `host/workers/mod.rs`).
So the late verdict counts as another drift, and makes the worker load again.

**Fix.** None has been tried. The host could number each worker's loads, and ignore a verdict on a state that it has replaced since.

**Test.** `a_wrong_replay_counts_once_if_both_a_snapshot_and_the_worker_find_it` in `crates/sim/tests/scripts/result_hashes.rs`, which is expected to fail. It holds the verdict back until the second wrong replay has been replaced.
The leader orders that snapshot in only some timings, 2 of the first 16, so the script plays 64 fixed ones. Those 16 passed when the verdict was never delivered. No script was found that forces the snapshot in every timing.
