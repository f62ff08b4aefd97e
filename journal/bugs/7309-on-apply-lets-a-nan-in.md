# `on_apply` let a skipped step's NaN into the state

Status: fixed.

- **Found by** an independent test of 0.3.0.
- **How it showed.** One bad sample made a running mean of `job.grad_norm` NaN. A hook clipped by it, and the job finished with weights of NaN.
- **Cause.** The PyTorch adapter is spared the worker's undo, since it skips the optimizer by itself. But it still calls `on_apply`.
- **Fix.** In a skipped step the adapter copies the state before `on_apply`, and puts it back if an entry has gained a NaN or an infinity. The worker's own undo would also take back the scaler's lower scale, and a trainer's record of its losses. A group's processes decide together. Only steps with `torch/checks_on_apply` are treated so.
- **Test.** Scenario 7309 in tests/attacks, tests/test_skipped_on_apply.py, and tests/test_released_steps.py for the steps of 0.3.0.
- **Cost.** A skipped step of a job with `on_apply` or DiLoCo holds a copy of the state in host memory, and reads the state twice more. A trainer's own `on_apply` is spared that. A record must keep `None` in place of such a number.
