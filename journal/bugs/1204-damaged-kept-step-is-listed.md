# A damaged kept step was listed without a warning

Status: fixed.

**Found by** an independent review of kept steps.

**How it showed.** `status` listed a step that could not be exported: under commits by snapshot, on one machine, and after a coordinator's restart.

**Cause.** The scrub read no kept step while the log was paused. A copy that no holder could supply was only tried again. Known damage was only in the leader's memory.

**Fix.** Kept steps are read however steps are committed. A part that can't be fetched for 5 s gets the warning. Damaged objects go in the ledger's list, and each leader reads them again.

**Test.** Scenarios 1204, 1504 and 1751.

**Cost.** The scrub's slow reads also go on while the store is congested.
