# A `DistributedSampler` that was given its rank escaped the check

Status: refused.

- **Found by** two independent reviews of groups.
- **How it showed.** The sampler got `job.process` (6305) or `LOCAL_RANK` (7105), and the loop never read `step.samples`. All groups trained on the same rows, and exited with 0.
- **Cause.** The check saw the sampler only when that asked for the rank itself.
- **Fix.** Making one counts as asking, whatever its arguments.
- **Test.** Scenarios 6305 and 7105 in tests/attacks, and tests/test_scripts_from_ddp.py.
- **Cost.** Each read of the environment in a worker looks four classes up.
- **A wider rule, which was dropped.** If every loop that never reads its samples were refused, a shell's `$RANK` could not repeat data either. We tried that on three files of tests. The manual's own examples passed, but 24 of the 94 tests were refused, and 18 of those are among the sound loops.
  Unseeded random batches, generated data and benchmarks are sound, and follow the released manual. They could declare that only by a new argument, or by a read that means nothing, which a mistaken script would copy too. Nor would the rule compare the data of loops that do read their samples.
