# A skipped step left NaN in extra state

Status: open.

- **Found by** an independent review of the PyTorch adapter's newest fixes.
- **How it showed.** A running mean became NaN, and every later step was skipped.
- **Cause.** Only buffers had a rule for what has overflowed.
- **It is open** as a refusal, like [3301](3301-cover-stays-in-the-programs-table.md). The saving of a step's changes [is undone](saving-a-steps-extra-state-is-undone.md), so the loop gets `UsageError` before its first change is committed.
- **Test.** Scenario 4124 in tests/attacks.
