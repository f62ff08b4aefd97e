# 507: The first evaluation with `torch_ema` was an error

Status: fixed.

**How it showed.** `with average.average_parameters():` ended every worker with a `UsageError`, although docs/pytorch.md names that package.
An independent review of `17b4704` found it.

**Cause.** It leaves a copy of the borrowed weights in `collected_params`, which is part of its `state_dict`.

**Fix.** In a dict of `extra_state` that has `shadow_params`, `collected_params` is saved and guarded as `None`. Every other change is still
an error.

**Test.** `tests/test_torch_saved_state.py::test_the_weights_that_torch_ema_keeps_from_an_evaluation_are_no_part_of_the_state`, which fails
without the fix. Scenario 507 passes.

**Cost.** Weights that `store` keeps from one step to a later one are not saved, so `restore` raises its own error after a load.

**Review.** An independent review tried stand-ins for the package's averages inside a dict and inside a list of another
object's state. Those in a list were still refused. `test_the_averages_of_torch_ema_may_be_saved_as_a_list` fails
without the repair.
