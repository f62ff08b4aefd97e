# A change to the state is dropped without an error if every worker is killed just after it

Status: limit. It is open. No fix is possible.

**How it showed.** An independent review moved the change of [scenario 503](303-503-loop-changes-the-state.md) to the step after which everything is killed. The loop had cleared
AdamW's moments once, against the rule that only `apply` changes the state. The job was run again, trained on without the change, and exited with 0. No committed step was lost.

**Cause.** The next `advance` or `commit` finds such a change, and no worker lived to call it. A replay doesn't run the loop, so the change is never made again.

**Fix.** None. All that is left after the kill is the same, bit for bit, as for a loop that made no change, or had only borrowed the state.

Trapping the write itself would not help. Take two loops that make the same write between two steps, and are killed at once. The first would have put the old bits back, as [a loop may](../../docs/api.md) in order to evaluate
averaged weights, and the second would not. Both have run the same instructions. The first must go on by itself and the second must get an error, so no rule is right for both.

A loop that makes its change again in a later step gets the error there.

**Test.** `tests/test_change_before_a_kill.py`, which is expected to fail.
