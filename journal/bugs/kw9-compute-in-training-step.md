# `compute()` in `training_step` lacked the other workers' batches

Status: fixed.

- **Found by** the project's own records, where it was a documented limit.
- **How it showed.** On two workers, a running sum was 4 after a step of 8 samples. Two ranks of DDP get 8.
- **Cause.** The metrics' states were reduced only with the step.
- **Fix.** Such a call gathers what the other members have added by their same call.
- **Test.** `test_compute_in_training_step_has_the_other_workers_batches` in tests/test_trainers_together.py.
- **Cost.** One round trip to the leader for each call, on more than one worker.
- **What is left.** A worker that stands for several ranks computes their batches in turn, so its first call can't see the later ones. A member that is over 5 s behind in the step is left out.
  A worker that is lost between a step and its `on_train_batch_end` takes that hook's arguments with it. Accelerate's `gather` can't become a collective, since workers call it different numbers of times in a step.
