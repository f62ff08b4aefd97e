# 710: A slow download lost its hold after six snapshots

**Status:** fixed with a store. Without one, disks are trimmed by step, so the snapshots that pass still count against the bound.

**How it showed.** A learner whose download took more than six snapshot intervals began again for ever, and got no error.

**Cause.** Every snapshot that passed was kept for the learner, and counted against the bound of six times the state.

**Fix.** A host's heartbeat names the snapshot that it is downloading. The store keeps that one, the one before the newest, and the log. The others are deleted,
and don't count.

**Test.** `snapshots_that_no_learner_reads_are_deleted_and_do_not_end_a_hold` in `crates/sim/tests/scripts/retention.rs`, which fails without the fix. Scenario 710 passes.

**Cost.** One more field in the heartbeat.
