# 504: One parameter got another's moments

Status: fixed.

**How it showed.** A script made its parameter groups from sets, whose order differs in each process. After a restart each layer had the
moments of another layer of the same shape, and the run exited with 0. An independent review of `17b4704` found it.

**Cause.** PyTorch saves and loads an optimizer's state by position, and the adapter did not check that the positions meant the same
parameters.

**Fix.** The names in each group are part of the state, and `join` raises `StateMismatch` if their order differs, with a hint to sort them.
Reordering the groups was considered and dropped, since a hand-written optimizer may keep lists of its own in the old order. The flags for
changed buffers were also sent by position, so buffers are now sorted by name.

**Test.** `tests/test_torch_saved_state.py::test_an_optimizer_with_its_parameters_in_another_order_is_refused`, which fails without the fix.
Scenario 504 passes.

**Cost.** Such a script must sort its sets. The state has a new entry, `order`, of about 15 kB for 400 parameters.

**Review.** An independent review resumed a job with its groups in another order, and with its optimizers in another
order. Both were refused.
