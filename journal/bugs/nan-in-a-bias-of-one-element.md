# NaN stayed in a bias of one element

Status: fixed.

- **Found by** a reading of the fix for [2601](2601-overflows-in-two-layers.md).
- **How it showed.** `apply` divides a flat gradient between weights and a bias of one element. NaN in the bias's element was not undone, nor was a second NaN in the weights beside it. The job finished with NaN in its model.
- **Cause.** `is_spread` in crates/worker/src/non_finite.rs left out single numbers, since they may be recorded norms.
- **Fix.** They count if `apply` has not skipped the step: it has changed smaller arrays in half as many elements as the gradient has that are not zero, and the unchanged ones are too small to be the weights (`is_divided`).
- **What is left.** Updated weights, a bias of NaN and an unchanged copy of the best weights look the same as moved averages, a recorded norm and skipped weights. Undoing the second [stops a sound job](3305-lower-loss-scale-is-undone.md), so neither is undone.
- **Cost.** An `apply` that mends a flat gradient's only NaN itself, and records a norm of NaN, is undone too.
- **Test.** `test_nan_in_a_bias_of_one_element_is_undone` in tests/test_non_finite.py, whose six cases fail without the fix.
- **A suspicion that was wrong.** A lone worker's narrow partial always says that it is finite. Only a result's flag is read, and `merge` computes that anew. `test_nan_in_the_narrow_partial_of_a_lone_worker_is_undone` passed without any change.
- **Ended by** [a rule without guesses](../non-finite.md#which-apply-is-undone). The fix above, and what it left, now concern only the replay of released steps.
