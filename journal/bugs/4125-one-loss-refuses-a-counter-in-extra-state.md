# One lost worker had a counter in extra state refused

Status: open.

- **Found by** an independent review of the PyTorch adapter's newest fixes.
- **How it showed.** Under DiLoCo, all survivors were told that their values differ.
- **Cause.** They had taken unequal numbers of local steps.
- **It is open** as a refusal, like [3301](3301-cover-stays-in-the-programs-table.md). The saving of a step's changes [is undone](saving-a-steps-extra-state-is-undone.md), so the loop gets `UsageError` before its first change is committed.
- **Test.** Scenario 4125 in tests/attacks.
