# A finished job's hosts exited before its new store had the kept steps

Status: fixed.

**Found by** an independent review of kept steps.

**How it showed.** `instep store URL` failed in about a third of the runs, and advised accepting a loss.

**Cause.** The rule that held hosts only changed existing verdicts, and a job with a store has none.

**Fix.** A departing host is held while the store may yet get a kept step from its disk, after a move or after damage.

**Test.** Scenario 1503.

**Cost.** If the store takes nothing for 40 s, such a host exits as after an unchecked store.
