# Some of Lightning's calls did not cover all workers

Status: refused.

An independent review of the trainers found these. Their tests are in tests/test_trainers_together.py. [Accelerate's `gather`](accelerates-gather.md) is still open.

## `barrier` and `broadcast` after `fit`
- **How it showed.** Each worker got its own value back, and nobody waited for the writer's export.
- **Cause.** The job is closed by then, so that the script may change the model.
- **Fix.** Before they leave, the members look for a folder that all of them see: the temporary one, or else an output folder. Later calls go through a hidden folder there. Each worker changes a file in it every 3 s until it exits, so the others can tell a busy worker from a lost one. Lightning's own calls stay local, so that one worker alone may still run `test`.
- **Other options.** A connection between the workers would need a port and a token of its own. Showing life only inside the call would not cover the long work that a barrier is for.
- **Cost.** A job of several workers ends with five or more round trips. A killed worker holds the others for 30 s, and may leave the hidden folder behind. One that is paused for longer is left out. Without a shared folder the calls still reach nobody.

## `reduce` after a backward pass
- **How it showed.** In `on_after_backward`, and in `on_train_batch_end` inside an accumulation, each worker got its own value back.
- **Cause.** The strategy exchanged values only between two steps.
- **Fix.** The members exchange them for the batches that they compute at the same time. A refusal, as before the backward pass, would have ended scripts that only print a loss.
- **Cost.** Each call takes two round trips. A member that is over 20 s late is left out. Excusing slow members instead hid hung ones (3508).
- **What is left.** `on_before_optimizer_step` runs inside `apply`, where the job can't be asked. Values that come from the gradients are equal there anyway.

## `on_train_batch_end` of a lost worker
- **How it showed.** An epoch's sum lacked the batch of a worker that was lost just after a step. A restart lost those of all workers.
- **Cause.** A step's last call follows the optimizer, and only that worker had its arguments. Calling it before the step would show it the old weights.
- **Attempt.** The members shared their last batches' positions and outputs, and one of them called the hook for a lost worker. The logs were then right, but the hook's other effects happened twice (3512). So that is undone, and this part is open, with an expected failure.
- **Under [the trainers' contract](../trainers-contract.md),** `reduce`, a collective in a batch's hook, a sum that `on_train_batch_end` logs, and a call after `fit` without a shared folder are all refused. Only the hidden folder remains of these fixes.
