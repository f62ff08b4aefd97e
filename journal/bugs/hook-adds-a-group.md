# A hook could give the optimizer more parameters without an error

Status: fixed.

**How it showed.** An independent tester of the clients found it. An optimizer's hook called `add_param_group`. The new gradients were never averaged or cleared, so the model was wrong.

**Cause.** The check ran only if `join` had an `on_apply`.

**Fix.** It runs in every step, which costs one pass over the list of parameters.

**Test.** `test_a_hook_may_not_give_the_optimizer_more_parameters` in `tests/test_torch_programs.py` fails without the fix.
