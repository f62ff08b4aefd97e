# A batch without labels hid its whole step's loss

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** One of each step's four batches had only ignored labels, and so a loss of NaN. The Trainer logged 0 in place of about 4. The weights were right.
- **Cause.** `TrainerRun.end_step` applied `logging_nan_inf_filter` to the step's sum. The stock Trainer applies it to each batch in turn.
- **Fix.** A step carries each batch's loss, and every worker filters them in the stock order.
- **Cost.** Eight bytes for each batch of an accumulation, in each step. The state keeps them only after a step in which one is not finite. At first it kept them always, and a job of 0.2.0 then exported other bookkeeping than under that version, which tests/test_released_features.py caught.
- **Test.** Scenario 3904 in tests/attacks, and tests/test_trainer_habits.py, which compares the logs with the stock Trainer's.
