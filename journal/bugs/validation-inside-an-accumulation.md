# A validation inside an accumulation came a step late

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** With a `val_check_interval` that is no multiple of the accumulation, the checkpoints and early stopping differed from stock Lightning's.
- **Cause.** Lightning validates after that batch, before the optimizer's step. instep validated after the step, and at most once for each.
- **Fix.** Each such validation is done before the step begins, where the weights are the same.
- **Test.** `test_a_validation_inside_an_accumulation_has_the_stock_weights` in tests/test_trainers_together.py.
- **Cost.** It lacks what the step's first batches do to buffers, such as BatchNorm's statistics.
