# `on_apply` was refused for reading the model's options

Status: fixed.

- **Found by** an independent review of the PyTorch adapter's newest fixes.
- **How it showed.** Under DiLoCo, step 1 was said to have put the dict into the state.
- **Cause.** The worker's model kept the program's dict, and handed it to the outer copy.
- **Fix.** The saving of a step's changes to extra state [is undone](saving-a-steps-extra-state-is-undone.md). That page has the cost. A module with a compiled block hands over copies of its containers.
- **Test.** Scenario 4129 in tests/attacks.
