# Reduce after training reduces nothing

Status: refused.

- **Found by** an independent review of the changes to the trainers.
- **How it showed.** Two workers train an epoch of 48 samples under Lightning. Each counts its own, and `on_train_end` adds the counts up with `strategy.reduce`. There is no fault. The sum of 24 and 24 is 24, and nothing warns. `barrier` and `broadcast` do reach the other worker there.
- **Cause.** `InstepStrategy.reduce` in lightning/_strategy.py returns its argument once the job is closed, and never asks the `Meeting`.
- **Fix.** `reduce` goes through the meeting too, except in a validation, test or prediction, where each worker has all of the data.
- **Cost.** None.
- **Test.** Scenario 3506 in tests/attacks.
- **Under [the trainers' contract](../trainers-contract.md),** these calls are refused, so that fix and what it left are gone.
