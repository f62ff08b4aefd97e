# An export of what is left ignores kept steps

Status: fixed.

**Found by** an independent review of saved data.

**How it showed.** With the last snapshot lost, the export failed although a kept step was whole.

**Cause.** Only each record's own snapshot was tried.

**Fix.** With `--allow-older`, every state that a disk or the store names is tried, newest first: kept steps, the snapshots of older records, and reserves of committed steps.

**Test.** Scenario 1513 in tests/attacks.

**Cost.** None.
