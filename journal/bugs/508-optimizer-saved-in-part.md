# 508: A hand-written optimizer was saved only in part

**Status:** partly fixed: see the review below.

**How it showed.** After a restart, generators in a list, of NumPy, or created by the first step began again, and so did a `deque`. Lists of
float32 tensors came back in the parameter's bfloat16, so no worker could load the snapshot.

**Cause.** The adapter saved only plain values, and those of PyTorch's generators that were attributes at `join`. It undid PyTorch's cast
only for the top level of each parameter's state.

**Fix.** `torch/_values.py` encodes generators of PyTorch, NumPy and Python, deques, sets, and dicts with parameters for keys, at any depth
and at every save. Generators inside other objects are found at `join`. The cast is undone at any depth.

**Test.** `tests/test_torch_saved_state.py::test_generators_deques_sets_and_lists_of_tensors_survive_a_restart`, which fails without the
fix. Scenario 508 passes.

**Cost.** The state of a hand-written optimizer is walked once more in each save. PyTorch's own optimizers are not affected.

**Review.** An independent review tried a dozen stock optimizers, which held, and hand-written ones. It found the same bug in more forms, and
mended these. `tests/test_torch_resumed_state.py` fails without that.
- A member of an enumeration was left out or became a string, which gave a wrong model.
- A dict lost its empty entries in `join`, and came back with another order or class.
- A load deleted a dict with shapes for keys.
- PyTorch could not load a namedtuple or a NumPy array in a parameter's state, so the job never resumed.

**Two forms are open,** and their cases are expected to fail. A counter inside an object without a `state_dict` is not saved, and a resumed job
differs in silence (`KeepingAnObject`). Saving every object that an optimizer refers to would also save progress bars and each worker's own settings. And
if a step replaces `None` with such an object, or with a function or a device, a load deletes the attribute and the job can't resume
(`MakingAnObjectLate`). Leaving each worker its own was tried and undone: a step that finds `None` often resets other state too, so the error would
have become a wrong model.
