# `--keep-last 0` freed nothing in a finished job

Status: fixed.

**Found by** an independent review of kept steps.

**How it showed.** The steps left the record, and their objects stayed in the store.

**Cause.** A released object is deleted only once the term has committed a snapshot, and a finished job saves none.

**Fix.** The snapshots that a record of this term drops for a lower `--keep-last` go without that wait.

**Test.** Scenario 1506.

**Cost.** None.
