# A member that hung at the end of the loop held all others for their whole `timeout`

**Status:** partly fixed. It is open if more than half of the members hang, and the others leave by `break`. If fewer hang, those who leave by `break` still wait for half of their `timeout`.

**How it showed.** An independent review hung one of three members in the `apply` of the last step, after its last `advance`, and just before the others' `break`. The other two waited for their whole `timeout`,
10 minutes by default, and then exited with 0. The job was not finished, and with `until` or `break` it had no last snapshot. With `samples=`, status said that it waited for nothing.
Spares waited in the same way for a sole member, which a job has under `--max-workers 1` or [for its last sample](305-last-step-without-samples.md), and `instep stop` then got no snapshot either.

**Cause.** Only a running step finds a member late, and the end of a job waits for every member. That had been mended for `instep stop` alone ([309](309-needed-member-removed.md)).

**Fix.** The rule for a stop now also holds once half of the members have ended or left their loops, or a spare that has ended its own waits for the last snapshot, until the job has finished. The rest are removed after three typical steps or `--patience`, and 10 s at least,
plus their time to hash the whole state if they must. A worker that was only slow compares its state with the saved hash, like any spare, and ends as `"finished"`.

**Test.** The six cases of `test_the_others_end_the_job_with_its_last_snapshot` and `test_spares_save_the_last_snapshot_if_the_only_member_hangs` in `tests/test_hung_member.py` fail without the fix.

**Cost.** A member that evaluates in the loop's body for longer than that, after the last step of one of several loops, must join again. One that is removed before it has hashed the last result is no witness for it, as if it had been killed.

**Review.** An independent review let one member or all work for 15 to 24 s after a loop's last step, in 27 jobs: with and without a store, spares and `advance`, before a `flush`, a second loop or a second `join`, and with a drift in that step.
No state was wrong or lost, though after a drift without a store the slow member [missed the end](../end-of-a-loop.md#a-worker-that-was-away), and was told so.
But when one of two members left by `break` while the other evaluated, the other was removed and the job counted as deserted. Below `--min-workers` its loop then ended as `"stopped"`,
where it used to go on with a replacement. Members that would desert the job now first wait for half of their `timeout` (`is_ending` in `coordinator/liveness.rs`, with one more field in the roster).
So does a minority that has reached its loop's end, which used to wait in vain. `test_a_member_that_evaluates_is_not_stopped_because_the_other_has_left_by_a_break` and
`test_the_last_snapshot_is_saved_if_most_members_hang` fail without that. An evaluation that is longer still is taken for a hang.

**What is left.** If more than half hang and the others leave by `break`, these wait for their `timeout`, and leave with a warning and without the last snapshot. The log has every step.
`test_also_if_the_others_leave_by_a_break` is expected to fail. Removing the majority was not tried, since one worker's `break` would then stop a fleet that is only evaluating.
If fewer hang, those who leave by `break` wait 5 minutes by default. The test of that allows 120 s, and is [expected to fail](../second-readings-last.md). A shorter wait has not been tried,
nor has a removal after which the job does not count as deserted.
