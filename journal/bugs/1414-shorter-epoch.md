# A shorter later epoch crashed every restart

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** A bare `IndexError` in the second epoch.
- **Cause.** Every epoch was taken to be as long as the first.
- **Fix.** It gets a `UsageError` before its first step, and the mended program goes on from there.
- **Test.** Scenario 1414 in tests/attacks.
- **Cost.** Such a sampler must repeat items.
- **Other options.** Epochs of their own lengths would make a step's epoch depend on the sampler, which a replay does not run. The schedulers that step once an epoch need it there.
