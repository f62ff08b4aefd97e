# DiLoCo counted local steps that a replay had overwritten

Status: fixed.

- **Found by** an independent review.
- **How it showed, and the test.** Samples with receipts were never trained (scenario 1309).
- **Cause.** A replay cleared the flag that the load had set.
- **Fix.** Only forgetting the local steps clears it.
- **Cost.** The survivor repeats them.
