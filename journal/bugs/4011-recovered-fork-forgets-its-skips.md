# A recovered fork forgets its skipped samples

Status: fixed.

**Found by** an independent review of the operator's tools.

**How it showed.** A fork lost every snapshot, and `instep recover --accept-data-loss` took it back to the beginning. It then trained on the samples of `--skip-samples`.

**Cause.** Only the cursor of the fork's first snapshot had them.

**Fix.** The cursor of a new first snapshot skips what the record's `origin` names. A first try changed the recovered job's cursor, which that snapshot then replaced.

**Test.** Scenario 4011 in tests/attacks.

**Cost.** None.
