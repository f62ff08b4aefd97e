# NaN stays in a bias beside a flat array

Status: fixed.

- **Found by** an independent review of the newest fixes to the workers.
- **How it showed.** A job that kept a flat copy of its last parameters exited with 0 and NaN in its bias.
- **Cause.** `is_divided` in crates/worker/src/non_finite.rs is false if any array of the gradient's size has changed, so the bias counts as a record.
- **Fix.** A changed array of any gradient's size is now no evidence either way.
- **Test.** Scenario 3307 in tests/attacks.
- **Cost.** No further pass over the state. The rule still errs in one sound program: if the weights are one flat array, and `apply` skips an overflow of one element but records the norm and moves an average for each layer, that step is wrongly undone ([the rule](nan-in-a-bias-of-one-element.md)).
