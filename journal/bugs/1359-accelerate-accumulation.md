# Accelerate's accumulation shrank the gradient

- **Found by** an independent review of the trainers.
- **How it showed.** With `gradient_accumulation_steps=4`, the gradient was half as large on two workers.
- **Cause.** `accelerator.backward` divides by that setting, and a worker's number of batches depends on the membership.
- **Fix.** Under `global_batch`, a step in which the two differ gets a `UsageError` before it is submitted.
- **Test.** Scenario 1359 in tests/attacks.
- **Cost.** A program that ran on one worker is refused when a second joins.
- **Other options.** Rescaling would be right for a loop that leaves the weighting to Accelerate, and wrong for one that weights each loss by its share. Nothing tells them apart.
