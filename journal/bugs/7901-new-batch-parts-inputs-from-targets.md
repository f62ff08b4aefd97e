# A new batch parted inputs from their targets

Status: fixed.

- **Found by** an independent test of the data's plan.
- **How it showed.** After the batch had grown, a job with `step.use(inputs, targets)` trained nearly every input with another row's target. So did a later phase on two mixes.
- **Cause.** The first set took the new batch sizes with its next pass. The set beside it kept the old ones, since the job can't tell where its passes end. And only the first mix was moved to the beginning of a pass.
- **Fix.** A set that is as long as one beside it keeps its sizes too. If both are in mixes, a new set is not moved, and one that the job has moved is refused.
- **Test.** Scenarios 7901 and 7908 in tests/attacks, and tests/test_data_plan.py for the hint.
- **Cost.** Its reads jump more after a change of the batch, and paired mixes may begin in mid-pass, as under 0.3.0.
