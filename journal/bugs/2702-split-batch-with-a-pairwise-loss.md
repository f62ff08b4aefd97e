# A batch was split under SigLIP's loss, and under a mean times its size

Status: fixed.

- **Found by** an independent review of the trainers' fixes.
- **How it showed.** On two workers, the weights differed from the stock Trainer's.
- **Cause.** Pairs were looked for only in a cross-entropy, and any factor was taken for a constant.
- **Fix.** A batch is not split if a factor equals the part's size, or if a product, a distance or a broadcast after the last layers has an entry for each pair of samples.
- **Test.** Scenario 2702 in tests/attacks.
- **Cost.** A constant that happens to equal a part's size ends the splitting too. The graph still can't show every dependence, such as a size that is folded into another factor. Only never splitting would be right for every loss, and the manual promises the split.
- **Under [the trainers' contract](../trainers-contract.md),** no batch is split, so that fix is gone.
