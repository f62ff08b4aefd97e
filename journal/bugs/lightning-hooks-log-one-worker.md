# What Lightning's hooks around a batch logged was one worker's

Status: fixed. The model was right, but a log or a monitored metric could be wrong.

**How it showed.** `self.log(..., reduce_fx="sum", sync_dist=True)` in `on_train_batch_start` gave 0.5 where the two batches' values added up to 7. An epoch's value also lacked all that came before its writer had joined.
And if the workers logged different names in a step, every metric of that step was the writer's own.

**Cause.** Only the values of `training_step` were reduced, by their places in one array.

**Fix.** A hook's value with `sync_dist` or `on_epoch` rides in the step too. Any other stays the writer's, as it is rank 0's under DDP. A step's last `on_train_batch_end` comes after the optimizer,
so the members gather its values through `job.evaluate`. Other programs pay no such round trip.

**What is left.** A worker that is lost between a step and that hook never calls it, so the logs lack that call.

**Different names.** Those values were at first gathered after the step too, so a sum lacked a worker that was lost just then, or all but the writer after a restart.
Now the members compare checksums of their names inside the step. If those differ, they use `step.all_gather`, and the writer's notes carry the result. The comparison costs each step on several workers one small exchange, as the Trainer's counts do.

| other option | verdict |
| --- | --- |
| Refuse a sum if the names differ. | A batch of `None` or a rare count would end a job, and only on several workers. Not built. |
| Gather inside the step through `job.evaluate`. | The leader takes a member that has just waited in the step for one that won't call, and leaves its value out. Dropped after reading. |

**Test.** `test_the_hooks_around_a_batch_log_as_under_ddp` compares three workers, one of them idle, with two ranks. The run through faults logs in a hook too.
`test_sums_under_different_names_have_a_worker_that_is_lost_just_after_the_step` has the different names.
