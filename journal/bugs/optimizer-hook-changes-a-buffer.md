# A buffer that an optimizer or its hook changed was put back

**Status:** fixed.

**How it showed.** A mixture of experts counted each expert's load in one buffer, and a hook of `register_step_pre_hook` moved a bias in another, to balance the load.
The bias never moved, and nothing said so. No fault was needed.

**Cause.** `apply` ran the optimizer first, and then overwrote the model's buffers with the step's averages. The hook also saw the buffers of the step before.
A scheduler's change, as to a pruning mask, was lost at the next reset.

**Fix.** The step's buffers are applied before the optimizers run, and what they, their hooks and the schedulers change is kept.

**Test.** `tests/test_torch_habits.py::test_a_hook_of_the_optimizer_may_read_and_change_buffers`, which fails without the fix.

**Cost.** One more copy of the buffers in each step. Such a change must now be the same on every worker, as one to a parameter must.
