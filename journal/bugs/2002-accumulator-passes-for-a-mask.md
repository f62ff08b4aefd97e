# An accumulated minus infinity passes for a mask

Status: fixed.

- **Found by** an independent review of the core under faults.
- **How it showed.** With an apply that adds up four steps, one element of minus infinity reaches the weights, and the job finishes with 0 and NaN. No fault.
- **Cause.** `counts` in crates/worker/src/non_finite.rs leaves out an array with the result's bytes, and an accumulator that was zero has them.
- **Fix.** It was open when this page was written, and its scenario now guards the fix.
- **Test.** Scenario 2002.
