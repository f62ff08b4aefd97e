# At the least `--memory`, a host can exceed it

**Status:** open. One cause is fixed.

**How it showed.** In a rehearsal of [the real size](../real-size.md) at 4%, a joiner used 1.894 GB of its 1.693, which is nine steps in place of eight.
At full size, with the fix below, two member hosts and their workers reached 121.5 GB around the last step, where 117 were expected. Each host's own peak was not printed, so the excess may also be private memory of the agents.

**Cause.** A learner's limit on the results that it is passed left out the steps that it fetches from the log. They now count while it holds a snapshot. We found that by reading, and did not repeat the rehearsal.

The second cause is not known. It may be a fifth step in the heap, which a worker still holds or which is being freed. Since [a snapshot's pages stay](../snapshot-copy.md), nothing is spare between snapshots to cover that.

With `--scale 0.005 --compute-s 0.1`, the two hosts that replay used 0.32 to 0.37 GB of their 0.22, and 0.25 to 0.32 under 9261a096. A learner fetches six steps ahead if they have at most 64 MiB, whatever its budget, which is the likely cause.

**What to do.** Leave the machine a step more than `--memory`, and at least 1 GB.

**Test.** `test_a_host_that_replays_stays_within_the_least_memory_that_is_accepted` is expected to fail: with steps of 17 MB, a restarted host used 302 MB of its 252. The excess at full size has no test.
