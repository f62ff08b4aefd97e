# A cleared record is taken for a ruined model

Status: fixed.

- **Found by** an independent review of the core under faults.
- **How it showed.** After one skipped step, a job that clears ten losses to NaN every ten steps failed, although its model was finite. It is new since 0.2.0.
- **Cause.** `Skips::apply_finite` in crates/worker/src/skips.rs judges by the size of an array, and not by what the skipped step has left.
- **Fix.** The state is watched only if the skipped step has added a number that is not finite, and an array counts as ruined only if another part of the state had such a number before.
- **What is left.** The error remains for a program that clears such an array and also keeps NaN elsewhere, if a skipped step has put it there or the state was loaded just after one.
- **Test.** Scenario 2602.
- **Ended by** [a rule without guesses](../non-finite.md#which-apply-is-undone). The fix above, and what it left, now concern only the replay of released steps.
