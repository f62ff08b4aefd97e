# 343: A masked array's mask was dropped

Status: fixed.

**How it showed.** A masked outlier counted in a sum. A mask in the state was neither hashed nor saved, so a resumed job
trained pruned weights again. An independent review of `17b4704` found it.

**Cause.** Any subclass of `ndarray` was taken for the plain array under it.

**Fix.** A masked array is an `UnsupportedType` that names it, in the state and in every call that submits. Other
subclasses in the state [keep their class](345-classes-of-containers.md).

**Test.** `tests/test_exact_restore.py::test_a_masked_array_is_refused`, which fails without the fix. Scenario 343
passes.

**Cost.** None.

**Review.** An independent review tried `broadcast`, `all_gather`, `submit_group`, `np.ma.masked` and a masked array
deep in the state. Each was refused. PyTorch's `MaskedTensor` is refused too, by PyTorch's own `RuntimeError`.
