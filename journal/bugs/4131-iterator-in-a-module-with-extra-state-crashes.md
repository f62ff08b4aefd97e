# An iterator in a module with extra state crashed a step

Status: open.

- **Found by** an independent review of the PyTorch adapter's newest fixes.
- **How it showed.** Step 1 raised `NotImplementedError` or `RecursionError`.
- **Cause.** The job copied every attribute that the loop had replaced, and `copy.copy` rejects some.
- **It is open** as a refusal, like [3301](3301-cover-stays-in-the-programs-table.md). The saving of a step's changes [is undone](saving-a-steps-extra-state-is-undone.md), so the loop gets `UsageError` before its first change is committed.
- **Test.** Scenario 4131 in tests/attacks.
