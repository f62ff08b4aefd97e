# A lost last step is listed as kept

Status: fixed.

**Found by** an independent review of the operator's tools.

**How it showed.** The store lost a finished job's newest snapshot. `status` said `AT RISK`, but still listed that step as kept.

**Cause.** The check of the kept steps leaves the newest snapshot to the store's own check, and the list is filtered only by the first.

**Fix.** The list and its warning also ask the store's own check about that snapshot (`all_damaged_kept_steps`).

**Cost.** None.

**Test.** Scenario 4012 in tests/attacks, and `the_last_step_is_listed_only_while_the_store_has_it` in the simulator.
