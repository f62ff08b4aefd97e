# L16: A replay of the very last step is not checked

**Status:** partly fixed. One attempt at the rest has failed, and a more careful one is left to try.

**How it showed.** Every machine dies just after a step is applied, before the hash of its result is saved. A lone worker replays that step to another result, and is believed.
That takes an `apply` which gives the same bits for all earlier steps of the log and others for this one, or a fault of the machine in just that step. No step and no sample is lost.

**Cause.** A step is applied after it is committed, so the hash of its result is saved later: with the next step, or after half a second ([more](../state-hash.md#the-last-step)).

**Fix.** Under `advance` a step is applied while its log is saved. If the result's hash is known by then, the record that commits the step now carries it. Otherwise the next record does, at once.
Under `commit`, and under `advance` if `apply` takes longer than saving, the gap stays.

**The attempt that failed.** Hosts withheld the news of a commit until a record had the result's hash, the leader saved each hash at once, and `commit` waited for that.
- A step of two workers with `commit` and a store in a local directory took 24 ms in place of 15, in three runs on a busy machine.
- 5 of 4,000 seeds hung, and none had before. Six scripts failed, among them those on the snapshot at a `break`. The causes were not traced.
- The script below still failed. It cuts the power at the commit, before any worker has the result, so no wait can satisfy it. In that case nobody has seen another result, and the replay is as
  unchecked as any step of a lone worker.

So it was undone: it brought hangs and cost every step, against a fault that needs a blackout within half a second of a step and an `apply` that differs in only that step. What is left to try is
the same wait, ended by the host as soon as the hash can't come.

**Test.** `the_record_that_commits_an_applied_step_has_the_hash_of_its_result` in `crates/sim/tests/scripts/result_hashes.rs`, which fails without the fix.
`a_replay_of_the_very_last_step_must_give_the_result_that_the_members_had` in `crates/sim/tests/scripts/limits.rs` is expected to fail.

**Cost.** Under `advance`, one more commit record in a step whose hash arrives while its record is on the way to the store.

**Review.** An independent review found nothing to fix in the part that was kept. In the simulator it also holds among four, six and eight members with a store, of which one comes back alone
(`a_lone_replay_is_checked_by_the_hash_that_several_members_had_before_the_commit`). The attempt that is left was not made.
