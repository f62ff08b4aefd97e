# A split batch lost its class weights if the model returned the loss

Status: fixed.

- **Found by** the differential test.
- **How it showed.** On two workers, the weights differed from the stock Trainer's.
- **Cause.** Accelerate wraps the model in `DistributedDataParallel`, whose last node was taken for a fused mean.
- **Fix.** The graph is followed through that node.
- **Test.** The case with `loss=class_weights` in tests/test_differential.py.
- **Under [the trainers' contract](../trainers-contract.md),** no batch is split, so that fix is gone.
