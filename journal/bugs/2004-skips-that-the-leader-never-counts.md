# Steps that only workers skip are never counted

Status: fixed.

- **Found by** an independent review of the core under faults.
- **How it showed.** Float16 sums overflow in 370 or 390 of 400 steps. The limit of 128 never acts, and the job finishes with 0, at once or when it is run again. No fault.
- **Cause.** The leader counts only steps with a named source. `own_findings` in crates/worker/src/process.rs is not saved, and is cleared at each load.
- **Fix.** It was open when this page was written, and its scenario now guards the fix.
- **Test.** Scenario 2004.
