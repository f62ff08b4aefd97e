# A split batch lost its class weights

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** On four workers a weight was 0.52 off, and the rare class was never found.
- **Cause.** The parts counted by their sizes, whatever the loss divided by.
- **Fix.** The loss's graph says what it divides by, and a part counts by that. If it is no mean, the attempt is given up, and from then on one worker computes the whole batch. The table is in `_trainers/losses.py`.
- **Test.** Scenario 1357 in tests/attacks, and tests/test_trainers_together.py. tests/test_trainers_parts.py has each kind of loss.
- **Cost.** Such a job uses one worker until `global_batch` has several batches. A compiled or fused loss is taken for a mean, and BatchNorm still sees only a part.
- **Other options.** Never splitting is right for every model, but leaves all workers but one idle under the default `global_batch`, and the manual promises the split.
- **Under [the trainers' contract](../trainers-contract.md),** no batch is split, so that fix is gone.
