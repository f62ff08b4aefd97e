# Overflows in two layers of a flat gradient stay in the state

Status: fixed.

- **Found by** an independent review of the core under faults.
- **How it showed.** One element of each of two layers overflowed in a flat gradient. The step was not undone, and the job finished with 0 and NaN weights.
- **Cause.** `is_spoilt` in crates/worker/src/non_finite.rs asks for two new elements in one array, and does not add the arrays up.
- **Fix.** A step is also undone if the arrays that are smaller than the gradient have together gained as many such elements as it has (`is_spread`). Steps that 0.2.0 logged replay as before.
- **Cost.** An `apply` that skips a gradient with two bad elements, and records a NaN in each of two small arrays, is undone too.
- **Test.** Scenario 2601.
