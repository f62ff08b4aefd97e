# A sum of equal values is not summed

Status: refused.

- **Found by** an independent review of the clients and connectors.
- **How it showed.** `strategy.reduce(n, reduce_op="sum")` in `training_step` gave 4 where DDP gives 8, and the weights differed. Nothing warned.
- **Cause.** The fix of 2311, python/instep/lightning/_collectives.py, returns the own value if all are equal, whatever the operation.
- **Fix.** A sum over several of a step's batches gets a `UsageError` before the step is submitted. Multiplying by the number of ranks would be wrong for a program that divides by `world_size`, which is 1.
- **Cost.** A program that does divide an equal value's sum by `world_size` is refused too, and must ask for the mean.
- **Test.** Scenario 3102 in tests/attacks.
- **Under [the trainers' contract](../trainers-contract.md),** these calls are refused, so that fix and what it left are gone.
