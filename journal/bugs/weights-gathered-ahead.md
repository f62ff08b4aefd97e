# Weights that FSDP had gathered ahead outlived their step

Status: fixed.

**How it showed.** A loop called `model.unshard(async_op=True)` at the start of each step, as PyTorch advises. One of two groups had no samples, and so made no pass. Its evaluation at the end gave a loss that was 4.1 off, without an error.
A training pass would have used the same old weights, and no hash covers them. An independent review of groups found it.

**Cause.** FSDP's `reshard` leaves an all-gather that nobody has waited for. The next pass takes its result, although `apply`, a replay or a load has changed the shards since.

**Fix.** `Sharding.reshard` first finishes any such all-gather, in the model and in those of `extra_state`.

**Test.** `test_weights_that_were_gathered_ahead_do_not_outlive_their_step`, which fails without the fix.

**Cost.** One attribute of each of FSDP's units is read whenever the model is resharded.
