# A slice in extra state locked a job of 0.2.0 out

Status: fixed.

- **Found by** an independent review of the PyTorch adapter's newest fixes.
- **How it showed.** The same program was told that it has another model.
- **Cause.** The state held a copy without the slice's gaps, and the hash covers strides.
- **Fix.** The saving of a step's changes to extra state [is undone](saving-a-steps-extra-state-is-undone.md). That page has the cost.
- **Test.** Scenario 4122 in tests/attacks.
