# A last snapshot that the store had lost was never replaced

**Status:** partly fixed.

**How it showed.** An independent tester of the core deleted the store's objects while a program evaluated after its loop. The leader noticed, but the hosts exited with 0, and the export failed.
A second run loaded the state from the hosts' disks, ended as finished, and saved nothing either. On new hosts the whole job was then lost.

**Cause.** A finished job ordered no repair, and a worker stayed for a snapshot only if the commit record had none of its step.

**Fix.** With a store, a worker that comes after the job's newest step stays until the leader has listed the store (`awaits_listing`). If the snapshot is lost there and no member is heard, such workers save another (`lacks_newest`).

**What is left.** Members whose loops have ended still save none, so the job must be run again while the hosts' disks have the snapshot. Those members have been released, and the program may have changed their state, for instance by loading its best weights.
A fix would have the hosts upload their own copies of the slices, and stay until that is done. There was no time to build that.

**Tests.** `a_finished_job_that_is_run_again_replaces_a_snapshot_that_its_store_has_lost` fails without the fix, in `crates/sim/tests/scripts/store_change.rs` and in `tests/test_store_change.py`.
In the latter, `test_a_snapshot_that_the_store_loses_while_the_program_evaluates_is_replaced` is expected to fail.

**Cost.** The workers of such a run wait for one message from the leader. If the snapshot is lost and no host can write to the store, they fail at their `timeout`.

**Limit.** A running leader lists the store every 2 s, so a run that ends sooner than that after the loss repairs nothing.

**Review.** An independent tester tried this on `d8fc1151`, on real processes. A second run replaced a deleted snapshot under the old leader and a new one, after a stop, with a shorter loop, with an empty host, and below `--min-workers`.
With a sound store, or one that was down, such a run took about a second. But on that commit a snapshot that was **damaged** was not replaced, in two runs of two, since a job without members read no objects.
