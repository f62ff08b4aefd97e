# NaN stays in a bias beside a flat array

- **Found by** an independent review of the newest fixes to the workers.
- **How it showed.** A job that kept a flat copy of its last parameters exited with 0 and NaN in its bias.
- **Cause.** `is_divided` in crates/worker/src/non_finite.rs is false if any array of the gradient's size has changed, so the bias counts as a record.
- **Fix.** A changed array of any gradient's size is now no evidence either way.
- **Test.** Scenario 3307 in tests/attacks.
