# What Lightning's hooks around a batch logged was one worker's

Status: fixed. The model was right, but a log or a monitored metric could be wrong.

**How it showed.** `self.log(..., reduce_fx="sum", sync_dist=True)` in `on_train_batch_start` gave 0.5 where the two batches' values added up to 7. An epoch's value also lacked all that came before its writer had joined.
And if the workers logged different names in a step, every metric of that step was the writer's own.

**Cause.** Only the values of `training_step` were reduced, by their places in one array.

**Fix.** A hook's value with `sync_dist` or `on_epoch` rides in the step too. Any other stays the writer's, as it is rank 0's under DDP. A step's last `on_train_batch_end` comes after the optimizer,
so the members gather its values through `job.evaluate`. They do the same in a step with different names. Other programs pay no such round trip.

**What is left.** A worker that is lost between a step and that hook never calls it, so the logs lack that call. After a restart of all, a last step with different names has its writer's values.

**Test.** `test_the_hooks_around_a_batch_log_as_under_ddp` compares three workers, one of them idle, with two ranks. The run through faults logs in a hook too.
