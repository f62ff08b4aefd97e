# 303, 503: A change that every loop made got receipts, and could never be replayed

**Status:** fixed, but for the gap below.

**How it showed.** Every worker's loop halved a learning rate in the state, or wrote to a few weights through `.data`. Nothing was said. After the next crash no
replay had the saved hashes, every worker failed with `StateMismatch`, and the steps since the change were lost.

**Cause.** The state was hashed once for each step, and members were compared only with each other. That hash was also of the arrays that `apply` had left, so it
missed an entry that the loop had replaced.

**Fix.** Each member hashes its share right after `apply`, and its host reports that at once. In `advance` or `commit` it looks the arrays up anew and hashes again.
The leader agrees the step only if the two sums are equal, and no member has seen its own share change. A check inside the worker alone would not do: among six
members only two hash a changed element.

If some veteran still has the result, the others load the state again, as after any drift. Otherwise every member that has the changed state gets a `UsageError`, and
is [not restarted](501-restart-hides-a-usage-error.md), since it would train on without the change.

One gap is inherent. If both members that were to hash a block are lost inside `apply`, nobody has a hash of it, and a change to only that block between these very two
steps goes unseen. `test_a_change_is_found_although_both_hashers_of_its_block_have_died_in_apply` shows that, and is expected to fail. Only a replay
could close it, which would cost a restore amid a wave of preemptions.

**Test.** `tests/test_changed_state.py`, which fails without the fix. Scenarios 303 and 503 pass.

**Cost.** The loop now waits for two hashes of its share in every step. One used to run beside the computation, or with PyTorch before it. By arithmetic, at 8 GB/s and
15.8 GB that is 46 ms a step among 256 members, and 4 s for a lone worker. A step after a change of membership takes up to three hashes more. A newcomer's hash of
the whole state (2 s) now follows its first computation. A state on an accelerator is copied twice in each step. Each host sends the leader one more message a step.
`borrows_state` is still accepted, and has no effect. The messages have new fields, and nothing that is saved has changed.

**Review.** An independent review tried PyTorch models with batch norm, spectral norm, weight norm, extra state, buffers that the forward pass replaces, and
autocast, and none was refused. It found that a member which had replayed a disputed step took no hash before its next one, so a change within that step was
committed. Now it takes one (`test_a_change_in_the_step_after_a_dispute_is_an_error_too`). It also found that
[a newcomer's hashes made it late](newcomer-late-for-its-hashes.md).
