# Two collectives stall every step

Status: refused.

- **Found by** an independent review of the changes to the trainers.
- **How it showed.** Two workers share three batches in each step under Lightning, as after the loss of one of three. `training_step` agrees that the loss is finite, and `on_after_backward` averages a norm. There is no fault. The workers wait for each other in every step, for 5 s each time. Under 0.2.0 a step took milliseconds.
- **Cause.** the worker with fewer batches waits in `BatchCollectives.check` (`FitRun.compute` in lightning/_run.py), while the other waits for it in the `reduce` of its last batch.
- **Fix.** A member exchanges nothing in a turn that it has alone. Nor does it in a turn that others lack, if they are waiting to compare their collectives from before the backward pass.
- **Cost.** In that second case the call still returns the worker's own value.
- **Test.** Scenario 3505 in tests/attacks.
- **Under [the trainers' contract](../trainers-contract.md),** these calls are refused, so that fix and what it left are gone.
