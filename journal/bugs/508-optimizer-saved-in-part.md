# 508: A hand-written optimizer was saved only in part

**Status:** fixed.

**How it showed.** After a restart, generators in a list, of NumPy, or created by the first step began again, and so did a `deque`. Lists of
float32 tensors came back in the parameter's bfloat16, so no worker could load the snapshot.

**Cause.** The adapter saved only plain values, and those of PyTorch's generators that were attributes at `join`. It undid PyTorch's cast
only for the top level of each parameter's state.

**Fix.** `torch/_values.py` encodes generators of PyTorch, NumPy and Python, deques, sets, and dicts with parameters for keys, at any depth
and at every save. Generators inside other objects are found at `join`. The cast is undone at any depth.

**Test.** `tests/test_torch_saved_state.py::test_generators_deques_sets_and_lists_of_tensors_survive_a_restart`, which fails without the
fix. Scenario 508 passes.

**Cost.** The state of a hand-written optimizer is walked once more in each save. PyTorch's own optimizers are not affected.
