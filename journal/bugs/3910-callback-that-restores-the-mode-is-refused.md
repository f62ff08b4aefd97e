# A callback that restores the model's mode was refused

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** A callback of the Trainer read `model.training`, to put it back after a preview. The model began in `eval()`, as `from_pretrained` leaves it. The job exited with 3.
- **Cause.** The Trainer's own `model.train()` counted as a flag that an earlier step had left.
- **Fix.** Under the stock `training_step`, the job takes the flag that a step leaves for its first value. A first fix set the mode itself, and broke other programs ([4141](4141-trainer-set-the-mode-itself.md)). Calling `train()` before the job would have given those callbacks dropout.
- **Cost.** None is known.
- **What is left.** Reading a submodule's flag is still refused. Just after a restart, callbacks see the script's mode until the first batch.
- **Test.** Scenario 3910 in tests/attacks.
