# A new batch parted inputs from their targets

Status: fixed.

- **Found by** an independent test of the data's plan.
- **How it showed.** After the batch had grown, a job with `step.use(inputs, targets)` trained nearly every input with another row's target.
- **Cause.** The first set took the new batch sizes with its next pass. The set beside it kept the old ones, since the job can't tell where its passes end.
- **Fix.** A set that is as long as one beside it keeps its sizes too.
- **Test.** Scenario 7901 in tests/attacks.
- **Cost.** Its reads jump more after a change of the batch.
