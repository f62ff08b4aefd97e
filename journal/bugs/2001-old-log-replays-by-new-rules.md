# A log of 0.2.0 is replayed by new rules

Status: fixed.

- **Found by** an independent review of the core under faults.
- **How it showed.** A killed job of 0.2.0 whose log has one minus infinity in an averaged statistic can't be opened: every worker fails with StateMismatch. The scenario needs INSTEP_LAST_RELEASE.
- **Cause.** Since 03ffe934, `call_apply` in crates/worker/src/process.rs undoes steps of format 5 that 0.2.0 had kept.
- **Fix.** It was open when this page was written, and its scenario now guards the fix.
- **Test.** Scenario 2001.
