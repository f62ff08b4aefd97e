# A batch was split under a masked mean and under SimCLR's loss

Status: fixed.

- **Found by** an independent test of the trainers' fixes.
- **How it showed.** The weights differed from stock Lightning's.
- **Cause.** The fix for 1357 took any mean for one over the samples, and knew only one form of contrastive loss.
- **Fix.** A mean must have a multiple of the part's samples as its terms. Any square matrix of scores that no linear layer has made counts as contrastive.
- **Test.** Scenario 2302 in tests/attacks.
- **Cost.** A mask goes unseen as long as every part has such a multiple by chance.
- **Under [the trainers' contract](../trainers-contract.md),** no batch is split, so that fix is gone.
