# At the least `--memory`, a host could exceed it

Status: fixed. [budgets.md](../budgets.md) lists every allocation, and the few that no budget can bound.

**How it showed.** With steps of 17 MB, a restarted host used 302 MB of its 252. In a rehearsal of [the real size](../real-size.md) at 4%, a joiner used nine steps in place of eight.
At full size, two hosts and their workers reached 121.5 GB around the last step, where 117 were expected.

**Cause.** The budget described a calm member, or a learner, and not all that a host can hold at once. The 302 MB were a replay that read six steps ahead whatever the budget.
The 121.5 GB fit the last snapshot replacing one that was still being put, whose queued puts kept its slices in memory. That is inferred, since that run printed no host's peak.

**Fix.** The least `--memory` now counts a download beside a snapshot, and two steps of a replay for each worker. All else that only saves time gets what is left, and a snapshot that is given up drops its queued puts.

**Cost.** The least `--memory` is 2 S + (3 w + 4) G, where it was S + (w + 4) G, for a state S, steps G and w workers. A host uses no more than before.

**Tests.** `test_a_host_that_replays_stays_within_the_least_memory_that_is_accepted`, which still holds the host to the old amount, and the test after it in tests/test_budgets.py.
At full size the hosts then took 42.1, 36.8 and 36.8 GB.
