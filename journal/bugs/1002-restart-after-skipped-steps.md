# Restarts hid the error for skipped steps

Status: fixed.

- **Found by** an independent review.
- **How it showed.** A job exited with 0 after 64 of 300 optimizer steps.
- **Cause.** The worker was restarted, and the count began anew. So it did after a requeue or under a new leader.
- **Fix.** The error is saved with the job, like any other with exit code 3.
- **Cost.** The mended program needs `--mended STEP`.
- **Test.** Scenario 1002, and `test_an_error_for_skipped_steps_outlives_every_process`.
- **What failed.** A first fix only kept `instep run` from restarting the worker. A scheduler that ran the job again still counted from zero.
