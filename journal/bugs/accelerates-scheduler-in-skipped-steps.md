# Accelerate's scheduler moved on in skipped steps

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** With a loss scaler, the rate and the weights differed from those of the stock loop.
- **Cause.** `join` steps the scheduler inside Accelerate's wrapper, which would have held it when the scaler skips a step.
- **Fix.** If all schedulers are such wrappers, the step says that they are held, as the Trainer's steps do. Earlier steps replay as they were taken. bfloat16 and clipping were found to be right.
- **Test.** `test_accelerates_mixed_precision_and_schedule_are_the_stock_ones_through_a_restart` in tests/test_other_libraries.py.
