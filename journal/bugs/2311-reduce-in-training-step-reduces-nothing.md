# `strategy.reduce` in `training_step` reduced nothing

Status: refused.

- **Found by** an independent review of the trainers.
- **How it showed.** Two workers train under Lightning. `training_step` divides its loss by a count that `trainer.strategy.reduce` has averaged over the ranks, as detectors do with their boxes. There is no fault. Each worker gets its own count back, and the job finishes with other weights than under DDP. Nothing warns.
- **Cause.** `InstepStrategy.reduce` in lightning/_strategy.py returns its argument unless it is called between two steps.
- **Fix.** A worker computes several ranks' batches in turn, so it can't wait for their values, and a reduction over the workers would make the model depend on their number. The call returns its own value, and the members compare digests before they submit. If the values differ, the step gets a `UsageError`. `broadcast` and `reduce_boolean_decision` had the same mistake.
- **Test.** Scenario 2311 in tests/attacks.
- **Cost.** A step with such a call takes one round trip more. A script that reduces in `training_step` only in order to log is refused too, and must use `self.log`.
- **Under [the trainers' contract](../trainers-contract.md),** these calls are refused, so that fix and what it left are gone.
