# NaN stays in a scalar or an unusual array

Status: fixed.

- **Found by** an independent review of the core under faults.
- **How it showed.** A step of NaN is not undone if it reaches a running norm that is a Python float, a float8 array or a structured one. The job finishes with 0 and all weights NaN. No fault.
- **Cause.** `is_spoilt` and `counts` in crates/worker/src/non_finite.rs ignore scalars beside an array, and all but four types.
- **Fix.** Python counts the other types. A step is also undone if all that `apply` did was to make single numbers not finite (`has_only_spoilt_numbers`), since that drops nothing finite. Steps that 0.2.0 logged replay as before.
- **Cost.** If `apply` skips a step and only overwrites a record of the last norm, that record keeps its earlier value.
- **What is left.** If `apply` changes something else too, that may be a loss scale, so the step stays. A later step that ruins an array with the number gets an error.
- **Options that were rejected.** Putting back only the number would give a state that no `apply` has made. A trial `apply` with finite gradients would repeat the program's side effects.
- **Test.** Scenario 2005.
- **Ended by** [a rule without guesses](../non-finite.md#which-apply-is-undone). The fix above, and what it left, now concern only the replay of released steps.
