# A layer's number in its parent's extra state is refused

- **Found by** an independent review of the PyTorch adapter's newest fixes.
- **How it showed.** Under DiLoCo, a loop that sets it in every step gets `UsageError`.
- **Cause.** Only the attributes of the module that has `get_extra_state` are watched (python/instep/torch/_extra_states.py). The guard takes any other change for one that would be lost.
- **It is open.** The saving of a step's changes refused it too, and [is undone](saving-a-steps-extra-state-is-undone.md).
- **Test.** Scenario 4130 in tests/attacks.
