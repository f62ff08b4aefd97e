# A sum divided by `world_size` was no mean

Status: refused.

- **Found by** an independent review of the newest fixes to the trainers.
- **How it showed.** On two workers, Lightning's `strategy.reduce(x, reduce_op="sum") / trainer.world_size` gave twice the mean, and nothing warned. 0.2.0 gave the worker's own value.
- **Cause.** `reduce` has come to add up all workers' values, while `world_size` stayed 1.
- **Fix.** After a sum, and until that hook of that step ends, `world_size` is the number of values that were added. After `fit` that lasts until the next loop.
- **Other options.** If `world_size` always counted the workers, a rate or a schedule that is derived from it would change with each resize, and loaders would shard by it. Undoing the sum would make every count from training too small, and every mean one worker's own.
- **Cost.** A later callback of the same hook sees that `world_size` too.
- **What is left.** A `world_size` that is read before the sum is 1, since it is not yet known who takes part. That has an expected failure. A validation's count that is summed in a later hook is still multiplied by the workers ([3701](3701-sum-after-a-test-counts-each-sample-twice.md)), unless it is divided by `world_size` or by another such sum.
- **Test.** Scenario 4150 in tests/attacks, and tests/test_lightning_collectives.py.
- **Under [the trainers' contract](../trainers-contract.md),** these calls are refused, so that fix and what it left are gone.
