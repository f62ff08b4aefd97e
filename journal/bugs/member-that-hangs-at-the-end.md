# A member that hung at the end of the loop held all others for their whole `timeout`

Status: open. It is partly fixed. After a `break` it is open in a fleet without a store, and for the last snapshot if all members but one hang in `apply`.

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

**Those who leave by `break` no longer wait for the others.** That rule made them wait for 5 minutes by default, or for all 10 if most hung. Now, after the same 10 s, they save the last snapshot by themselves and go,
and the others stay members (`coordinator/early_leavers.rs`). If at least half have left and no other is back after half a `timeout`, the job is deserted, as before. A new leader forgets that it should do so.
A first version left the job below `--min-workers`, so a member that came back was never offered the step at whose top it would have left too. It now still begins the step that it had been offered, which is refused.
The case of `test_the_others_end_the_job_with_its_last_snapshot` with the default `timeout`, and five scripts in `early_leavers.rs`, fail without this.

An independent review found two more cases, and each has a test that fails without its fix.

| case | fix |
| --- | --- |
| Those who had left were removed for another reason: they exited at once with a changed state. Below `--min-workers`, a member that came back from an evaluation never reached its `break`, and failed after its `timeout`. | Their removal lets the others begin the step that they were offered (`keep_offer`), as does one for a drift, which has no test. The test is in `tests/test_hung_member.py`. |
| A member came back, waited for more workers, and was replaced. The job was then deserted, as if nobody had come back. | A member that is back for 3 s ends that countdown. |

A further review removed both places that send `TakeOffer`, and every script in `early_leavers.rs` still passed, also `the_others_are_still_offered_the_step_at_whose_top_they_may_leave_too`.
A simulated worker hangs only once it has begun its next step, so it needs no offer. For the same reason the review accepts `4c0d9647`, whose script passed without its fix.
`tests/test_hung_member.py` does test that rule: four of its tests fail without both sends. Without only the one that lets the leavers go, `test_one_that_leaves_by_a_break_does_not_wait_for_its_timeout_if_most_members_hang` fails.
Without only that of `keep_offer`, `test_a_member_that_evaluates_reaches_its_break_although_the_others_have_exited_with_a_changed_state` does.

**What is left.** A fleet without a store keeps the long waits, since the hosts that would exit have copies that only the others' loops can replace (`they_are_let_go_as_soon_in_a_fleet_without_a_store`).
And if all others hang before they have hashed the last result, a single worker leaves after 10 s without a snapshot (`test_also_if_the_others_leave_by_a_break`). It may have drifted, and only a replay could show that,
which a worker that has left its loop [doesn't do](healthy-lone-survivor-reloads.md). The log has every step. Both tests are expected to fail, and neither fix was tried.
