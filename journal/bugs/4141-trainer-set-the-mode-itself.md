# The Trainer read and set the model's mode itself

Status: fixed.

- **Found by** an independent review of the newest fixes to the trainers.
- **How it showed.** A `compute_loss` that calls `eval()` ended the job with 3 in step 2 (4141). A `training_step` that never calls `train()` got dropout in step 1, and was then refused (4142). 0.2.0 ran both.
- **Cause.** The fix of 3910 read `model.training` in each step, and called `train()` if it was false.
- **Fix.** The Trainer no longer touches the mode. Under the stock `training_step`, which sets it before each batch, the job takes the flag that a step leaves for its first value.
- **Cost.** With an override of `training_step`, a callback that reads a flag which a step has changed is refused, as in 0.2.0.
- **Test.** Scenarios 4141 and 4142 in tests/attacks, and tests/test_trainer_habits.py.
