# The log takes the room of the next snapshot under an unknown quota

Status: open. Nothing is lost, and `status` says that the store is full.

**Cause.** A bucket doesn't say how much of its quota is free, so the first sign is a refused write. If the quota barely holds two snapshots, the log has taken the second one's room by then.
Every object is needed for committed steps, so none may be deleted. Only a known limit can prevent it: give the job a [budget](../budgets.md) for its store, or raise the quota.

**Test.** `the_log_leaves_room_for_a_snapshot_under_an_unknown_quota_that_barely_holds_two` is expected to fail.
