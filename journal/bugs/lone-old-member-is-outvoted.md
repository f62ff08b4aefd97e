# A version that drifts outvotes a lone old member

Status: open.

- **Found by** an independent review of [the trials' fix](new-version-outvotes-the-old.md).
- **How it showed.** A job of one worker got three of a required version, whose `apply` gave other bits from their first step on, in a replay too. The job went on with their result, and the old worker failed with `StateMismatch`. So it does if every old member is paused or lost during the trial.
- **Cause.** One established member only ties with a majority on trial. All then replay, all return on trial, and the majority of the replays decides.
- **Test.** `test_a_version_that_drifts_does_not_outvote_a_lone_old_member` in tests/test_rollouts.py is expected to fail.

| option | why it was not built |
| --- | --- |
| The lone member wins | If it is the one that has drifted, its wrong hash is saved although others have contradicted it. |
| It confirms itself by a replay, and nobody on trial is admitted until then | This looks right. It needs a bound on that wait, for an old host that never returns, and a new row in every rule for sole survivors. |
| Workers on trial take no step without an established member | A job whose old hosts are preempted would wait for a version. |
