# A clipped gradient leaves its NaN in the state

Status: fixed.

- **Found by** an independent review of the core under faults.
- **How it showed.** With an apply that clips by value, a grad/w with one NaN and any infinities is not undone, and the job finishes with 0 and NaN. No fault.
- **Cause.** `is_spoilt` in crates/worker/src/non_finite.rs asks for two new elements in one array if the worst result has two.
- **Fix.** It was open when this page was written, and its scenario now guards the fix.
- **Test.** Scenario 2003.
