# Tiny weights lose small numbers

Status: fixed.

- **Found by** an independent review of the core under faults.
- **How it showed.** With weights of 1e-12 and 1,024 samples, the float32 mean of 1e-32 on every worker was zero.
- **Cause.** `FloatSum::widen` in crates/reduce/src/kernel/rules.rs multiplies by the weight over a power of two that covers the samples, which underflows.
- **Fix.** A partial whose weight is below 1 is scaled up, to between a quarter and a half. That costs nothing, and changes no bit of any other result.
- **Test.** Scenario 2603.
