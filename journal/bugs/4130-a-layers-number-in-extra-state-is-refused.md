# A layer's number in its parent's extra state is refused

Status: refused.

- **Found by** an independent review of the PyTorch adapter's newest fixes.
- **How it showed.** Under DiLoCo, a loop that sets it in every step gets `UsageError`.
- **Cause.** The guard takes any change to the extra state for one that would be lost.
- **It stays refused,** by [the one rule](../extra-state-has-one-rule.md). The saving of a step's changes refused it too, and [is undone](saving-a-steps-extra-state-is-undone.md).
- **Test.** Scenario 4130 in tests/attacks.
