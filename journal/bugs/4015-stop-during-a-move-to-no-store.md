# A stop during a move to no store

**Found by** an independent review of the operator's tools.

**How it showed.** `instep stop` came during `instep store --none`, on a store that sometimes failed. The hosts exited without `keep this disk`, and the job left its store a second later. The move's command had not succeeded. This was seen twice in random runs.

**Cause.** It was not traced. The dismissal of hosts may ignore a change that is under way.

**It is open.** No fix was tried, and it has no test.
