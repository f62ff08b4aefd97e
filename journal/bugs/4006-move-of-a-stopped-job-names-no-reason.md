# The move of a stopped job names no reason

Status: fixed.

**Found by** an independent review of the operator's tools.

**How it showed.** `instep store` to or from `--none` was "waiting for the leader" until its timeout.

**Cause.** The command repeated only what holds up the job's steps, and a stopped job has none.

**Fix.** If nothing holds the job up, the command gets the stage of the move, which names the hosts.

**Test.** Scenario 4006 in tests/attacks.

**Cost.** None.
