# A lost last step is listed as kept

**Found by** an independent review of the operator's tools.

**How it showed.** The store lost a finished job's newest snapshot. `status` said `AT RISK`, but still listed that step as kept.

**Cause.** The check of the kept steps leaves the newest snapshot to the store's own check, and the list is filtered only by the first.

**It is open.** No fix was tried.

**Test.** Scenario 4012 in tests/attacks is expected to fail.
