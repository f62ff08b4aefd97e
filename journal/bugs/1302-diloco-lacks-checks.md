# DiLoCo lacked the plain loop's checks

Status: fixed.

- **Found by** an independent review.
- **How it showed, and the test.** Schedules, freezing, scalers, weights, NaN, `aside` and another `local_steps` went wrong (scenarios 1302 to 1308, 1310, 1354, 1355 and 1606).
- **Cause.** The checks saw only the outer copy of the model.
- **Fix.** Local steps share the code for scalers, clipping and schedulers. Flags and `local_steps` are saved, and a worker that skips three quarters of its steps submits NaN.
- **Cost.** Each local step copies the buffers, and each of the job's steps compares the weights.
