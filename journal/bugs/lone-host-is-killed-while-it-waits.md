# A lone host that was killed while it waited for a second lost the job

Status: limit.

**How it showed.** The [wait for a second host](704-716-one-copy.md) added this loss. Without a store, all hosts but one go for good, and take every copy of some piece along. The
last host's workers have the only whole state. They are killed, or reach their `timeout`, before a second host arrives. Before that wait existed, they would have saved a snapshot.
An independent review of `17b4704` found it on a prototype of that wait.

**Cause.** Only a commit record names a snapshot, and one with a single copy must not replace the snapshot that the absent hosts have.

**Fix.** The lone host saves the snapshot all the same, and an entry in the ledger names it as the *reserve* (`crates/protocol/src/reserve.rs`). It releases nothing. `instep recover` goes on from it if nothing
else rebuilds the committed steps. It is forgotten once a commit record names a snapshot that is as new, or one of its steps is agreed anew. If members wait in `commit` for a record that the absent hosts
never synced, the snapshot is of the step before.

**Test.** `a_lone_host_that_is_killed_before_a_second_arrives_has_saved_the_state` in `crates/sim/tests/scripts/lone_disk.rs`, which fails without the fix.
`tests/test_lone_host.py` does the same with real processes.

**Cost.** One more kind of ledger entry, and one more field in the job's state. Going on takes `instep recover`, also [if the ledger is lost](reserve-lost-with-the-ledger.md). Under `advance` the reserve may have steps that were agreed
and then given up. They are applied once, and get no receipts.

**A kill while the reserve is being saved.** When the wave has taken every copy of a piece, the state exists only in the last host's memory, and no write is instant. If that machine goes before the write ends, the bytes
are nowhere. Only a copy made before the wave can help, and nobody knows which host will be the last, so every disk would need enough to rebuild the whole state by itself, which no erasure code makes smaller. That is `--copies` with the number of hosts; a store does the same job.
That is more lost disks than `--copies` allows for, so it is a limit. `the_job_waits_and_reports_the_loss_if_the_last_host_is_killed_while_it_saves_the_reserve` in `reserve.rs` checks that the job waits and says so, and `no_step_is_lost_then_if_every_host_keeps_a_copy` passes with the same faults.

**Review.** An independent review varied the wave in the simulator, and found [four cases](no-reserve-in-four-cases.md) in which no reserve was saved. It also tried a dry run before
`instep recover`, a new leader or a standby during the wait, two workers on a host, `--min-workers`, a loop that borrows the state, and a second host that dies at once. Those lost no step.

An independent review [read the replaced test](../readings/flakes.md).
