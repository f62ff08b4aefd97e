# A worker finishes with an entry that its loop has replaced after the last step

Status: fixed.

**How it showed.** An independent review moved the change of [scenario 303](303-503-loop-changes-the-state.md) to the last step. After that step the loop halved a number in the
state, or bound an entry to a new array. The worker ended as `"finished"` with the changed state, and `flush` returned `True`. That breaks D21 and D85. It happened in every run, with one
worker or several, with `advance` and with `commit`. A change in place is found and undone. The snapshot was right, so only a model that the program publishes itself is wrong.

**Cause.** `Replica::verify` in `crates/protocol/src/worker/replica.rs` hashed the arrays and numbers that were last read from the state. Only `audit`, at the end of
a step, called `refresh_state` first.

**Fix.** `verify` reads the state anew as well. A worker whose state differs then loads the job's before its loop ends, as after a change in place. The snapshot is still
taken from the entries that `apply` left, which are the job's.

**Cost.** One more walk through the state's entries for each check.

**Test.** Two cases of `tests/test_change_after_the_last_step.py`, which fail without the fix.

**Review.** An independent review ran a program with two loops on two hosts of two workers, with `advance` and `commit`, with a store and without. After each loop's last step, one worker
or all replaced a number or an array, or added an entry. Every worker ended each loop with the job's state. Sound loops were not refused: one bound an equal copy, one borrowed an entry
around a `flush`, and all changed the state after their last loop. It injected no fault.
