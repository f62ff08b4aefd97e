# A second set of shards begins in mid-pass

Status: limit.

- **Found by** an independent review of the changes to samplers, data, DiLoCo and removals.
- **How it showed.** In one pass over a second `Shards`, with `data.sampler(job)`, 180 of 800 items were never trained. There was no fault.
- **Cause.** `KeyedSampler.index` (python/instep/data/_sampler.py) overrides the method that subtracts the origin.
- **Of the same kind.** Samplers that alternated began a new pass at every switch, and a second sampler under DiLoCo began in mid-pass.
- **Fix.** The state has each sampler's place (python/instep/torch/_sampling/turns.py): where its first pass began, and how many positions others have had since. A step submits which sampler yielded each of its local steps. A batch that was fetched ahead is dropped if another's turn has moved that place.
- **Cost.** 32 bytes for each local step, and nine numbers in the state for each of the last 256 samplers.
- **What is left.**
  - A bare `Shuffle` is a function of the position alone. If every run of `size` positions were a pass, all passes would have one order. Making them follow the job would break programs that subtract the beginning themselves. A data set that would begin in mid-pass is [refused](../data-plan.md).
  - Each worker cuts its own share into local steps, so a change of sampler between two of them would leave holes, and is refused. Dealing the positions otherwise would change what every DiLoCo job trains, and a survivor's further local steps would still come out of order.
  - Under `batch=`, a lost worker's positions go to the sampler of the step in which they are dealt again.
- **What was ruled out,** by reading.
  - Positions of a subclass of `int` could tell a bare `Shuffle` about the job. NumPy drops the class, so the item would depend on the type, as in [2116](2116-numpy-position-gives-another-item.md).
  - The adapter could permute a job step's positions, but it doesn't know the cursor, and would train what a fork has skipped. A permutation that depends on the members would repeat items after a loss.
  - The core could deal a job step in `local_steps` rounds, which would be right without faults. That gives each hand as many ranges, and is left to try. After a loss it would not help, since the survivors have left the loop of the sampler whose local steps were lost.
- **Test.** Scenario 2402, and tests/test_sampler_turns.py, which has an expected failure for the first of those.
