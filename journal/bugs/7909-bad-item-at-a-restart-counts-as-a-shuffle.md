# A bad item at a restart counted as a shuffle

Status: fixed.

- **Found by** an independent test of the data's plan.
- **How it showed.** A loop left out its last sample in the first step of a run. A mix was then refused in every run, and a set lost its place. So did a set whose `begins_at` lay within a worker's samples.
- **Cause.** A loop's first step showed that it reads at the job's positions only by reading its first and last sample.
- **Fix.** It also does by reading some of its samples and nothing else. A first sample before a set's `begins_at` is not asked of that set.
- **Test.** Scenarios 7909 and 7910 in tests/attacks.
- **Cost.** One comparison for each read. A share that begins at position 0, or has gaps, must still read both of its ends in a loop's first step.
