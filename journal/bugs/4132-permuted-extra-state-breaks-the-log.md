# A permuted tensor in extra state broke the log

Status: open.

- **Found by** an independent review of the PyTorch adapter's newest fixes.
- **How it showed.** After one kill, no replay gave the saved hash.
- **Cause.** The log had the tensor's values without its strides.
- **It is open** as a refusal, like [3301](3301-cover-stays-in-the-programs-table.md). The saving of a step's changes [is undone](saving-a-steps-extra-state-is-undone.md), so the loop gets `UsageError` before its first change is committed.
- **Test.** Scenario 4132 in tests/attacks.
