# A batch was split under BatchNorm and under a fused loss

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** On two workers, the weights differed from stock Lightning's.
- **Cause.** BatchNorm normalized each part by itself. A compiled or fused loss was taken for a mean, although nothing shows what it does.
- **Fix.** A model with BatchNorm never has its batch split. Nor has a compiled or fused loss, unless the Trainer has told it the count of labels to divide by.
- **Test.** The cases `Normalized` and `Fused` in tests/test_trainers_together.py.
- **Cost.** Such a job uses one worker until `global_batch` has several batches, even if its BatchNorm is frozen or its compiled loss is a mean. Other code that mixes a batch's samples before the loss is still not seen.
- **Under [the trainers' contract](../trainers-contract.md),** no batch is split, so that fix is gone.
