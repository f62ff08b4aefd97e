# A move back to the old store lists a damaged kept step again

Status: fixed.

**Found by** an independent review of the operator's tools.

**How it showed.** A move failed for a damaged kept step. The move back succeeded, and `status` listed that step, which could not be exported.

**Cause.** A failed copy of a kept slice was left for a listing of the new store to find. That store had a damaged object of the right name and size.

**Fix.** The ledger remembers such a slice as damaged, so the next term reads it in the new store before it counts.

**Test.** Scenario 2203 in tests/attacks.

**Cost.** None.
