# Accelerate's `gather` gathers nothing

Status: refused.

- **Found by** an independent review of the trainers.
- **How it shows.** `accelerator.gather` returns only the worker's own tensor.
- **Cause.** To Accelerate, each worker is a job of one process. The manual of 0.2.0 says so, and names `gather`.
- **Attempt.** `gather` was replaced by `step.all_gather` inside a step. That made two correct habits wrong, in silence, on two workers:

  | the program | as released, and right | with a real `gather` |
  | --- | --- | --- |
  | scales its loss by `num_processes / gather(count).sum()` | the weight moves by 1 | by 0.5 |
  | submits `gather(count).sum()` to the step's own sum | 4 | 8 |

  A `num_processes` that follows the membership would mend the first, unless it is read before `join`. Nothing mends the second. Up to the call it is the same program as one that wants all workers' tensors, so no result suits both.
- **What to do.** Use `step.all_gather` in a step, and `job.evaluate` between steps. A real `gather` needs a release that may break these programs.
- **Test.** An expected failure in tests/test_other_libraries.py.

**The end.** In a job, `gather` and its relatives now get a `UsageError` outside an evaluation, like [PyTorch's collectives](../scripts-from-ddp.md). Both habits above must delete the call. The test is in tests/test_scripts_from_ddp.py.
