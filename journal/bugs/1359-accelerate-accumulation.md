# Accelerate's accumulation shrank the gradient

Status: refused.

- **Found by** an independent review of the trainers.
- **How it showed.** With `gradient_accumulation_steps=4`, the gradient was half as large on two workers.
- **Cause.** `accelerator.backward` divides by that setting, and a worker's number of batches depends on the membership.
- **Fix.** Under `global_batch`, that setting gets a `UsageError` at `join`, or in `accelerator.backward` if nothing was prepared. The first fix refused only a step in which the two numbers differed, so a job ran until its first resize.
- **Test.** Scenario 1359 in tests/attacks, and tests/test_scripts_from_ddp.py.
- **Cost.** A program that never has another number of workers is refused too.
- **Other options.** Rescaling would be right for a loop that leaves the weighting to Accelerate, and wrong for one that weights each loss by its share. Nothing tells them apart.
