# A trainer's changed clipping was ignored, or spoilt the log

Status: fixed.

- **Found by** an independent test of the trainers' fixes.
- **How it showed.** A hook lowered Lightning's `gradient_clip_val`. The job ended with other weights than the stock trainer's. With an `on_before_optimizer_step`, no worker could replay its steps.
- **Cause.** The stock trainers read that setting in every step. The job read it once, or inside `apply`, and no replay calls the hook that sets it.
- **Fix.** Both trainers compare their settings of clipping with those at `join`, before each step and after a hook around the optimizer, and refuse a change. A step can't carry a value that is computed from its own averaged gradient, while a hook of the optimizer can clip by any such rule.
- **Test.** Scenario 7602 in tests/attacks, and tests/test_trainer_gradients.py, which follows the hint.
- **Cost.** Such a program must move its clipping.
