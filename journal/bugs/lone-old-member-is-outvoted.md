# A version that drifts outvotes a lone old member

Status: fixed.

- **Found by** an independent review of [the trials' fix](new-version-outvotes-the-old.md).
- **How it showed.** A job of one worker got three of a required version, whose `apply` gave other bits from their first step on, in a replay too. The job went on with their result, and the old worker failed with `StateMismatch`. So it does if every old member is paused or lost during the trial.
- **Cause.** One established member only ties with a majority on trial. All then replay, all return on trial, and the majority of the replays decides.
- **Fix.** Workers on trial [have no vote](../votes.md). The lone member replays the step, and wins if it gets its own hash again. While no old member is left, the job waits for one, for a bounded time.
- **Test.** `test_a_version_that_drifts_does_not_outvote_a_lone_old_member` in tests/test_rollouts.py, and crates/sim/tests/scripts/votes.rs.
- **Cost.** One replay by the lone member for each drift of the new version.
