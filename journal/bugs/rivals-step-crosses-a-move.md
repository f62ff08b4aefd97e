# A step got its receipt in a new store that lacked the earlier steps

Status: fixed.

**How it showed.** Seed 1012050740 of `--always ending`, on `b5858eb8`: "step 3 is reported unsaved". A job without a store is given one. A leader on a second ledger has missed the closing record, and agrees a step whose members wait in `commit`.
The first term in the store keeps that step, and commits it at once. The snapshot and the earlier log were then only on the disks, until the next snapshot. Nothing was lost, but the loss of all hosts in between would have lost the job.

**Cause.** A step that members wait for is committed without a look at the store, since that was done before it was agreed. No leader writes a closing record while such a step is pending, but that says nothing of a rival's.

**Options.** Giving the step up is wrong, since the rival may have committed it. Waiting for a snapshot would hang, since the members can save none before the commit.

**Fix.** Such a step waits while the hosts copy the snapshot and the log from their disks into the store, as they do for a damaged last snapshot (`restoring::is_awaited`).
If no host has some piece, the step is committed as before, since only the members' next snapshot can then save the job.

**Test.** `a_step_that_a_rival_has_agreed_is_committed_in_the_jobs_first_store_only_once_that_has_the_earlier_ones`. The seed passes with the fix.

**Cost.** After a change of leader between a move and its first snapshot, one such step waits for the store's listing.
