# A wrapped training step refuses a callback

Status: open.

- **Found by** an independent review of the newest fixes to the trainers.
- **How it showed.** A Trainer whose `training_step` calls `super()` exits with 3 if a callback reads `model.training` of a model that began in `eval()`. 0.2.0 does so too.
- **Cause.** Since the fix of 4142, the fix of 3910 covers only the stock `training_step`.
- **Fix.** None was tried.
- **Test.** Scenario 4225 in tests/attacks is expected to fail.
