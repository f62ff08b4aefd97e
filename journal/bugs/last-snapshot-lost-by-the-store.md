# A last snapshot that the store had lost was never replaced

**Status:** partly fixed. See what is left below.

**How it showed.** An independent tester of the core deleted the store's objects while a program evaluated after its loop. The leader noticed, but the hosts exited with 0, and the export failed.
A second run loaded the state from the hosts' disks, ended as finished, and saved nothing either. On new hosts the whole job was then lost.

**Cause.** A finished job ordered no repair, and a worker stayed for a snapshot only if the commit record had none of its step.

**Fix, in the same run.** Workers whose loops have ended can't save another snapshot, since the program may have changed the state, for instance by loading its best weights. So the leader has the hosts upload the slices that their disks have kept
(`durability/restoring.rs`). Each is checked against the commit record's checksum and written under its old name. It counts once a later listing shows it. Another commit record follows, since the store may have lost those too.

**Fix, in a later run.** With a store, a worker that comes after the job's newest step stays until the leader has listed the store (`awaits_listing`). If the snapshot is lost there and no member is heard, such workers save another (`lacks_newest`).

**Tests.** `test_a_snapshot_that_the_store_loses_while_the_program_evaluates_is_replaced` in `tests/test_store_change.py` fails without the first fix. `crates/sim/tests/scripts/last_snapshot_lost.rs` adds lost records, failing puts, a new leader and lost links.
`a_finished_job_that_is_run_again_replaces_a_snapshot_that_its_store_has_lost` fails without the second, in that Python file and in `crates/sim/tests/scripts/store_change.rs`.

**Cost.** `CopyOrder` has a new field. After such a loss the hosts exit up to 10 s later. The workers of a later run wait for one message from the leader, and fail at their `timeout` if the snapshot is lost and no host can write to the store.

**What is left.** In each of these cases the hosts still exit with 0.
- If the disks that kept a slice have lost it too, it is not replaced, although workers may still have the state. There was no time to have them prove that by its hash. `a_slice_that_the_disks_have_lost_too_is_replaced` is expected to fail.
- The leader lists the store every 2 s, so it misses a loss just before the hosts leave (`a_loss_just_before_the_hosts_leave_is_repaired` is expected to fail). No complete fix is possible: one more listing would shorten that time, but a loss can always follow the last one. Nor do the hosts stay for an upload that ends more than 10 s after their programs. A second run on the same disks repairs both.

Damage that keeps an object's size, and lost objects of the log, have [an entry of their own](last-snapshot-damaged-by-the-store.md).

**Review.** An independent tester tried this on `d8fc1151`, on real processes. A second run replaced a deleted snapshot under the old leader and a new one, after a stop, with a shorter loop, with an empty host, and below `--min-workers`.
With a sound store, or one that was down, such a run took about a second. But on that commit a snapshot that was **damaged** was not replaced, in two runs of two, since a job without members read no objects.

Another independent tester tried the fix in the same run on `31042c7f`. During an evaluation, slices that were deleted, cut short or overwritten came back in a directory and in a bucket, and new hosts resumed from them.
They also came back after a restart of the leader, without one host, and with two of three disks damaged. With all three damaged, or a read-only store, `instep status` said `AT RISK`, and the hosts exited with 0 after 10 s, as listed above.
