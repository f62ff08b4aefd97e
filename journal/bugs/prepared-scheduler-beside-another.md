# A prepared scheduler moved in a skipped step, beside one that should

Status: fixed.

- **Found by** a reading of the fix for Accelerate's schedulers.
- **How it showed.** A loop had two optimizers, one of them fused, and a prepared scheduler for each. After two overflows, the other optimizer's rate was two steps ahead of Accelerate's own.
- **Cause.** One flag held all schedulers or none, and Accelerate doesn't hold that of a fused optimizer. A scheduler that is not prepared had the same effect.
- **Fix.** If the schedulers differ, the step has a flag for each.
- **Cost.** None is known. Logged steps replay as they were taken.
- **Test.** `test_a_prepared_scheduler_stands_still_in_a_skipped_step_beside_one_that_does_not` in tests/test_other_libraries.py.
