# A second snapshot of a step had a later step's cursor

Status: fixed.

**How it showed.** In a sweep of the simulator, a job without a store gave up an agreed step that was never saved, and went on with the samples after that step's. Five
samples were skipped.

**Cause.** A host that waits for a second may save a snapshot of the committed step while a later one is agreed. The manifest took its cursor from the log, and otherwise
from the newest agreed step. If the committed step was that of the present snapshot, the log no longer had it. This came in with that rule, and is in no earlier version.

**Fix.** The manifest then takes the attempt and the cursor of the present snapshot.

**Test.** `a_second_snapshot_of_a_step_that_has_left_the_log_has_that_steps_cursor_and_not_the_newest` in
`crates/protocol/src/coordinator/durability/snapshots/taking.rs`, which fails without the fix.

**Cost.** None.

**Review.** An independent review read every place that chooses a snapshot's step, and found no other way to a wrong cursor.
