# 303, 503: A change that every loop made got receipts, and could never be replayed

Status: fixed.

**How it showed.** Every worker's loop halved a learning rate in the state, or wrote to a few weights through `.data`. Nothing was said. After the next crash no
replay had the saved hashes, every worker failed with `StateMismatch`, and the steps since the change were lost.
An independent review of `17b4704` found it.

**Cause.** The state was hashed once for each step, and members were compared only with each other. That hash was also of the arrays that `apply` had left, so it
missed an entry that the loop had replaced.

**Fix.** Each member hashes its share right after `apply`, and its host reports that at once. In `advance` or `commit` it looks the arrays up anew and hashes again.
The leader agrees the step only if the two sums are equal, and no member has seen its own share change. A check inside the worker alone would not do: among six
members only two hash a changed element.

If some veteran still has the result, the others load the state again, as after any drift. Otherwise every member that has the changed state gets a `UsageError`, and
is [not restarted](501-restart-hides-a-usage-error.md), since it would train on without the change.

The members that hash a changed block may die, so that no survivor sees the change in its own share. Two rules cover that.
- `advance` and `commit` return only once the leader has a hash of every block of the result, and has sent the sum to the hosts, which repeat it to a new leader. A member
  that has waited for 250 ms, or as long as hashing everything would take, hashes the whole result itself. So the wait is bounded, and needs no leader.
- If the veterans that remain all have one state, and that is not the reported one, they get the error, unless [their own hashes show a drift](drift-taken-for-a-change.md). They used to load
  the state again, and so dropped the change in silence.

A replay of the step was considered in place of the wait. It would cost a restore amid a wave of preemptions, when the saved data may be out of reach.

**Test.** `tests/test_changed_state.py`, which fails without the fix. Scenarios 303 and 503 pass.

**Cost.** The loop now waits for two hashes of its share in every step. One used to run beside the computation, or with PyTorch before it. By arithmetic, at 8 GB/s and
15.8 GB that is 46 ms a step among 256 members, and 4 s for a lone worker. A step after a change of membership takes up to three hashes more. A newcomer's hash of
the whole state (2 s) now follows its first computation. A state on an accelerator is copied twice in each step. Each host sends the leader one more message a step.
`borrows_state` then had no effect, and has since been removed. The messages have new fields, and nothing that is saved has changed.

A member that has hashed all of a result doesn't wait, since its own hash shows any change. Waiting in every case took the main job's goodput on one machine from 0.83 to 0.63.
Otherwise the loop also waits in every step for the quicker hasher of each block, and for one round trip to the leader. If both hashers are lost, that
takes 4 s at 15.8 GB, and the next step up to two whole hashes more.

**Review.** An independent review tried PyTorch models with batch norm, spectral norm, weight norm, extra state, buffers that the forward pass replaces, and
autocast, and none was refused. It found that a member which had replayed a disputed step took no hash before its next one, so a change within that step was
committed. Now it takes one (`test_a_change_in_the_step_after_a_dispute_is_an_error_too`). It also found that
[a newcomer's hashes made it late](newcomer-late-for-its-hashes.md).

A second review tried the wait among four to eight members, with a store and without, under `advance` and `commit`. Kills, pauses, hangs, notices and takeovers caused no hang and removed no healthy
member (`the_wait_for_hashes_outlasts_…` in `crates/sim/tests/scripts/result_hashes.rs`). Hashing takes no time in the simulator, and the real size was not run. It found that a member which had waited in vain
forgot its whole hash when its share changed. If two more hashers then died, a change was committed (`test_a_change_is_found_although_two_pairs_of_hashers_have_died_in_turn`). Now it keeps that hash.

A third review read the exemption from that wait. A member without coverage compares its whole hash before it ends a step or hashes for a snapshot, so it found no change that could go unseen. It ran no script of its own.
