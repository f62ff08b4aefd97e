# One `resize` undid another that had named only the other limit

Status: fixed.

**How it showed.** An independent tester of the operator's tools found it, with no fault. `instep resize --min-workers 2` and `instep resize --max-workers 2` were given within one step.
Both succeeded, and the job kept its old maximum, in 8 runs of 8.

**Cause.** The leader filled the missing limit in when a command arrived, and the command then insisted on both limits until the ledger had them.

**Fix.** A command carries only the limits that it names (`NewLimits` in `demand.rs`), and the other is filled in when the proposal is made. Of two commands that contradict each other, one is refused.

**Test.** `a_resize_that_is_asked_for_again_leaves_the_other_limit_alone` in `admission.rs` fails without the fix. On real processes the bug depends on which command asks last,
so the old code can pass `test_two_resizes_in_one_step_each_change_their_own_limit` in `tests/test_operations.py`.

**Cost.** A message between the command and the leader has changed.

**Review.** An independent tester of the core gave 44 rounds of three overlapping commands with random limits, some of which contradicted each other, and killed the leader in 8 of the rounds.
The limits were always those of some order of the commands that had succeeded, and each failure was a refusal of limits that did not fit. It found no fault.
