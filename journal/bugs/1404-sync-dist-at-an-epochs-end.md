# `sync_dist` was ignored at an epoch's end

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** The mean of an epoch's losses was that of the writer's half.
- **Cause.** Only the hooks around a batch were reduced.
- **Fix.** The members gather such values before the monitoring callbacks run. A mean counts by the worker's samples in the epoch.
- **Test.** Scenario 1404 in tests/attacks, and tests/test_trainers_together.py.
- **Cost.** One round trip in each epoch. The list of a worker that was lost is not counted.
