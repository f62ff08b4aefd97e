# A drift hid a loop's change

Status: open. It is fixed, but for a needless reload after the last step.

**How it showed.** In a script that we wrote to check [a neighboring bug](drift-taken-for-a-change.md). It takes three things in one step, among eight or more members: one member drifts in `apply`,
every loop then changes a block of the state, and all hashers of that block are lost. No worker got the error for a changed state. All loaded the state again, and trained on without the change.

**Cause.** `Audit::find_unseen_change` needed the survivors to agree with each other, and the reports of the result to agree too. A drift spoils the first, and the second if it lies in that member's own share.

**Fix.** The reports give a set of possible hashes, one for each choice among those that differ. If no survivor has any of them, and some survivor hashed only its share, they all get the error (`Audit::find_change_beside_drift`).
A snapshot is compared with the same set (`Proof::tie_with`).

**What is left.** If that was the last step, and no hash of the block was reported, the member that had drifted replays it rightly. The changed states of the others then outvote it, and it loads once more.
Those states prove no snapshot, since each differs from its own whole hash. The script ends at that reload, so we have not seen how such a job ends.

**Test.** `a_drift_in_the_same_step_hides_no_change` in `crates/sim/tests/scripts/uncovered_results.rs` fails without the fix. The script after it has the last snapshot, and passes either way. The next is the expected failure.

**Cost.** Nothing in a calm step. If every survivor drifts in the step in which the others are lost, they now get the needless error even if they drift differently.
