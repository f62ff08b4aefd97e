# A job can't move on from a store that is too small

Status: fixed.

**Found by** an independent review of the operator's tools.

**How it showed.** A fleet without a store was given one with no room for a snapshot. `instep store` with a larger one then waited for room in the small one until its timeout, also with `--accept-data-loss`. Only `--none`, which nothing names, got it out.

**Cause.** `PendingChange::advance` (durability/store/change.rs) goes through the disks only if `store_access_trouble` says that no host can write, and a full store still takes probes.

**Fix.** The leader no longer asks why the old store lacks objects. If it still does after 5 s, and everything that it has is copied, the hosts' disks carry the job over, with as many copies as `--none` needs (`ObjectCopier::is_stuck`).
A second condition for a full store was not built, since a quota or a store that drops large objects would have needed further ones.

**Cost.** If the old store is only slow to take a snapshot, the hosts copy pieces between their disks meanwhile, and that snapshot is begun again in the new store.

**Test.** Scenario 3207 in tests/attacks, and `a_job_moves_on_from_a_store_that_is_too_small` in the simulator.
