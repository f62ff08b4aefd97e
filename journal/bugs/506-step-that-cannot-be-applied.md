# 506: The adapter raised an error in a committed step

Status: fixed.

**How it showed.** A job with `samples=` lost a worker for a while, and so took more steps than its `OneCycleLR` had. Every worker died in
that step, also in each replay. Parameters with another `grad_dtype` did the same in step 1.
An independent review of `17b4704` found it.

**Cause.** PyTorch raises an error when that scheduler passes `total_steps`, and when a gradient has another type than `grad_dtype`.

**Fix.** Past its end the schedule keeps its last rate, also inside `SequentialLR` or `ChainedScheduler`. Linear annealing overshoots to a
negative rate there, which is replaced by `min_lr`. Gradients are sent and rebuilt in the parameter's `grad_dtype`.

**Test.** `test_a_job_that_outlasts_its_one_cycle_schedule_goes_on_at_the_last_rate` and
`test_gradients_may_have_another_type_than_their_parameters` in `tests/test_torch_saved_state.py`, which fail without the fix. Scenario 506
passes.

**Cost.** A bfloat16 parameter with float32 gradients sends four bytes an element, unless `wire_dtype` says otherwise.

**Review.** An independent review ran one worker past the end of `OneCycleLR` with three phases, inside `SequentialLR` and
inside `ChainedScheduler`, and past the end of `PolynomialLR` and `CosineAnnealingLR`. It found no error and no negative rate.
