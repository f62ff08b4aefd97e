# A job that had skipped nearly every step finished when it was run again

Status: fixed.

**How it showed.** A NumPy job of 12 steps, 10 of them with gradients of NaN, failed with "the job has not finished". The same command then exited with 0 and the same model. A scheduler that retries would have hidden the error.

**Cause.** Up to 32 such steps are excused if `apply` may have a loss scale. A worker learns that by watching what `apply` does with one. The second run loaded the last snapshot, applied nothing, and gave the benefit of the doubt.

**Fix.** A worker that has seen no such `apply` grants no excuse. Saving the observation with the job was not chosen: it is made after the step is agreed, so it would need a saved field and a message of its own.

**Cost.** A NumPy job with a scale of its own, which finished within 42 steps while that was still backing off, gets the error if it is run again. Three quarters of its steps were skipped, so the error is true.

**Test.** `test_so_does_one_that_is_short_enough_for_a_loss_scale_to_excuse_it` in `tests/test_non_finite.py`, which fails without the fix.
