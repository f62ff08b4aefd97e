# A callback that restores the model's mode was refused

- **Found by** an independent review of the trainers.
- **How it showed.** A callback of the Trainer read `model.training`, to put it back after a preview. The model began in `eval()`, as `from_pretrained` leaves it. The job exited with 3.
- **Cause.** The Trainer's own `model.train()` counted as a flag that an earlier step had left.
- **Fix.** The job notes that flag as set, and the callbacks of the beginning still see the script's value. An idle worker goes into `train()` too. Calling `train()` before the job would have given those callbacks dropout.
- **Cost.** None is known.
- **What is left.** Reading a submodule's flag is still refused. Just after a restart, callbacks see the script's mode until the first batch.
- **Test.** Scenario 3910 in tests/attacks.
