# A load parted one tensor in two items of extra state

Status: open.

- **Found by** an independent review of the PyTorch adapter's newest fixes.
- **How it showed.** Under DiLoCo, a resumed job had other weights, or could not load its snapshot.
- **Cause.** The sharing was lost between the worker's model and the outer copy.
- **It is open** as a refusal, like [3301](3301-cover-stays-in-the-programs-table.md). The saving of a step's changes [is undone](saving-a-steps-extra-state-is-undone.md), so the loop gets `UsageError` before its first change is committed.
- **Test.** Scenario 4127 in tests/attacks.
