# A cover stays in the program's table

- **Found by** an independent review of the PyTorch adapter's newest fixes.
- **How it showed.** A loop set `model.phase = phases[n % 3]` in every step. 14 of 24 steps used another activation, with no error. With a table of dicts of numbers, the program was refused. 0.2.0 ran both rightly.
- **Cause.** `HeldValues.cover` in python/instep/torch/_held_values.py writes into the loop's own container. `_remove` looks for the cover only through the module, which has another container by then.
- **Fix of the wrong model.** The covers are removed, so nothing writes into the program's containers. See [the failed attempts](sound-programs-refused-by-new-checks.md).
- **Fix of the refusal.** Whether a later step reads the value can't be seen, so the value is saved, as a buffer's is (python/instep/torch/_extra_state_edits.py). The members compare digests, and one sends the values with the step. A replay and a refused attempt call `set_extra_state`.
- **What went wrong on the way.** `set_extra_state` alone gave wrong models: it wrote into the program's table, or replaced a dict for which the loop has its own name. So the job records which objects the loop replaces and which it writes into (python/instep/torch/_references.py). An object that would only be replaced by an equal one stays. A `set_extra_state` that ignores an item would fail at a restart, so the first change to each item is undone and repeated at once.
- **Cost.** Only a model with extra state pays, under DiLoCo or with a compiled block inside that module. Each step copies and hashes that state, walks the module's attributes, and waits for one more small reduction. A step that changes it waits for two, and logs the values. The state then has the entry `extra_state_edits`. The time was not measured.
- **What is left.** These are refused before the step is committed, although no later step may read the value: members that differ, a change between steps, an item that `set_extra_state` can't undo, and a write to an array that shares memory with another part of the state.
- **Test.** Scenario 3301 in tests/attacks, and tests/test_torch_extra_state.py, where `test_a_value_that_no_step_reads_may_be_set_between_steps` is expected to fail.
