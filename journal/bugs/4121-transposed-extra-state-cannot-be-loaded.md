# A snapshot with a transposed tensor in extra state could not be loaded

Status: fixed.

- **Found by** an independent review of the PyTorch adapter's newest fixes.
- **How it showed.** `on_apply` stored singular vectors, and every later worker got `StateMismatch`.
- **Cause.** The load copied the values into the module's first array, which has other strides.
- **Fix.** The saving of a step's changes to extra state [is undone](saving-a-steps-extra-state-is-undone.md). That page has the cost.
- **Test.** Scenario 4121 in tests/attacks.
