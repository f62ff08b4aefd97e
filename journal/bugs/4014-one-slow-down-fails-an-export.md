# One SlowDown fails an export

Status: fixed.

**Found by** an independent review of the operator's tools.

**How it showed.** A single 503 failed `instep export --store` and `instep fork`.

**Cause.** They read the commit records without a second try.

**Fix.** They repeat these reads by the rule that the hosts use: for 10 s after a 503, and twice after another error. So does `instep store` when it looks for the kept steps of a job that has exited.

**Test.** Scenario 4014 in tests/attacks.

**Cost.** A store that stays busy fails these commands 10 s later.
