# A split batch halves a logged count

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** Two workers split a step's only batch under Lightning, and `training_step` logs its number of tokens. Half the number is logged.
- **Cause.** `TrainingMetrics` in lightning/_metrics.py takes what a part logs for a mean over its samples.
- **Fix.** A logged number doesn't say whether it is a mean, a count or neither. So under [the trainers' contract](../trainers-contract.md) no batch is split.
- **Test.** Scenario 3914 in tests/attacks, and tests/test_trainer_batches.py.
