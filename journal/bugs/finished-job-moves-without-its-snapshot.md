# A finished job saves no snapshot in its new store

**Status:** open.

**How it showed.** A finished job without a store was given one with `instep store`, and its hosts were started again. Their workers loaded the state and left. The command waited for "running members" until its `--timeout`,
and the new store had no snapshot. The same happens with `--accept-data-loss` after a finished job's store is lost. The command reports no success, and the disks keep what they have, so keep them.
A move between two working stores is not affected, since the leader copies the snapshot.

**Cause.** A worker stays for a snapshot only if the job has none of its step (`stays_for_snapshot` and `lacks_newest`). Neither asks whether that snapshot is in the job's present store.

**Test.** `a_finished_job_that_is_run_again_saves_its_snapshot_in_its_first_store` in `crates/sim/tests/scripts/store_change.rs`, which is expected to fail.

**Attempts.** None. Hosts don't know whether the store has the snapshot, so the leader would have to tell them, or both rules would have to distrust every snapshot of an earlier generation.
