# A parameter that moved to other memory was taken for a changed one

Status: fixed.

**How it showed.** By reading: on an accelerator, an LSTM's `flatten_parameters` moves its weights into one buffer, which would raise
`UsageError`. An independent review of `17b4704` found it.

**Cause.** The guard compared each parameter's address.

**Fix.** If the parameter, its type and its layout are the same, the guard follows it to the new address and compares the values there. This
has not been run on an accelerator.

**Test.** `tests/test_torch_saved_state.py::test_a_parameter_may_move_to_other_memory_with_its_values`, which fails without the fix. It
makes such a move on the CPU.

**Cost.** `weight.data = ...` with only a few changed elements is now found by the hash of the state, and not by the guard.

**Review.** An independent review tried a move in the loop that also changed the values by a thousandth. The guard refused it.
