# A member that hashed a result in the others' place was removed as late

Status: fixed. The wait and this rule are gone, since [every member now hashes every result](drift-taken-for-a-change.md).

**How it showed.** An independent review of [the wait for the others' hashes](303-503-loop-changes-the-state.md) found it by arithmetic, and a script confirmed it. Eight members have 16 GiB of state and steps of 200 ms.
The leader stands still for 2.2 s just after a step. One member, which then needs 3 s longer than the rest, was removed as late. No step was wrong or lost.

**Cause.** A member whose wait runs out hashes the whole result, which takes 2 s at 15.8 GB, and up to 8 s on a busy machine. The leader allows that time to a newcomer, but didn't know that this member needed it.

**Fix.** The host sees when its workers have reported their shares, and when the sum arrives. If that takes over half of their wait, its heartbeats list them with those that wait for a commit, until the wait and the time
for one hash have passed (`ResultHashes::may_hash_for_others` in `host/result_hashes.rs`). Such members are not late.

**Test.** `a_member_that_hashes_all_of_a_large_result_because_hashes_are_late_is_not_removed_for_it` in `crates/sim/tests/scripts/result_hashes.rs`, which fails without the fix. Simulated hashes take no time,
so a slow step stands for the slow hash.

**Cost.** A member that hangs in just such a step is removed up to 10 s later at 15.8 GB. No message has changed.

**The rest of that review.** Four jobs of ten real workers on five hosts, with 48 MiB of state, ran with `commit` and `advance`, with a store and without, and with an `apply` that was quick, randomly slow, or slow on some hosts.
Each met kills and notices of one to three hosts, a killed worker, a restarted and a paused coordinator, and hosts that were paused for 30 s. None hung, no healthy member was removed, and every worker ended with the right state.
Of 8,001 calls that ended a step, 347 waited the whole 250 ms, all with a slow `apply`. None returned more than 285 ms after `apply`. The real size was not run.

**Review.** An independent review read the rule, saw its script fail without it, and found no fault. The excuse ends after a fixed time, and never covers a member that has sent no hash.
