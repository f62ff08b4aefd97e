# Lightning counted all workers' batches, and DDP counts one rank's

Status: fixed.

**How it showed.** A script from four ranks validated four times as often, and its `limit_train_batches` trained on a quarter of the data. `batch_idx` and a scheduler's `frequency` were off by the same factor.

**Cause.** The strategy presented the job as one device, and raised `accumulate_grad_batches` to all batches of a step.

**Fix.** The script keeps its accumulation, and the loader reports one rank's length, from which Lightning derives all the rest. The ranks are those that `global_batch` stands for, and not the present workers.
A job that 9261a096 began counts as it did if `accumulate_grad_batches` is set to the number of batches in a step.

**Another bug came to light.** The first version of this fix trained a wrong model, which both comparisons showed: Lightning clears the gradients whenever `batch_idx` is a multiple of the accumulation.
9261a096 met that too, in the middle of a step, after a fork that skipped whole batches but not whole steps. Now only a worker's first batch of a step clears them.

**Test.** `test_batches_are_counted_and_metrics_reduced_as_under_ddp` compares logs and weights with those of two real ranks. The test of forks checks that no gradient is cleared.
