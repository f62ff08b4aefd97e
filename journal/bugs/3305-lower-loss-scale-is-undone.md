# A lower loss scale is undone

Status: fixed.

- **Found by** an independent review of the newest rules for gradients that are not finite.
- **How it showed.** One element overflowed in step 31. `apply` skipped the update and halved its scale, but was undone. The job failed 128 steps later. 0.2.0 finished it.
- **Cause.** `is_divided` in crates/worker/src/non_finite.rs takes the moved averages for an update by the gradient, so `is_spread` takes the recorded norm for a bias.
- **Fix.** A skipped update leaves the weights as they were. So no single number counts as a bias if unchanged, smaller arrays add up to half of the gradient.
- **Cost.** [NaN stays in a bias](nan-in-a-bias-of-one-element.md) if the state also has an unchanged copy of the weights.
- **What is left.** By the rule, the bug remains if the weights are one flat array and the averages are not. Counting an unchanged array of the gradient's own size was tried, and left NaN in the bias of 3307's control.
- **Test.** Scenario 3305 in tests/attacks.
- **Ended by** [a rule without guesses](../non-finite.md#which-apply-is-undone). The fix above, and what it left, now concern only the replay of released steps.
