# `instep store` vouched for a store that had just been lost

Status: fixed.

**How it showed.** An independent tester of the operator's tools deleted a job's store, and within 2 s ran `instep store --accept-data-loss` with the same URL. The command succeeded, although nothing had been saved.
Its dry run said that the data could be reached. When the hosts then went, every committed step was lost.

**Cause.** The leader answered from the scrub's last listing, which may be from before the loss.

**Fix.** Both answers wait for a listing that began while that command was under way (`is_store_checked_for` in `coordinator/decisions.rs`). A store that is empty or gone is then treated as it is when the command comes later.

**Tests.** In `crates/sim/tests/scripts/store_change.rs`, `a_command_with_the_stores_own_url_waits_for_a_snapshot_although_the_store_was_emptied_only_just_before` and the next fail without the fix.

**Cost.** Such a command takes up to 2 s longer, and the time of one or two listings.

**Review.** An independent tester tried this on `d8fc1151`, on real processes, with a fleet and on one machine. The store was removed 0, 0.05 and 1 s before the command, and all hosts' disks right after it. No step was lost in those six tries.
With a sound store, the command and its dry run took about 2 s.
