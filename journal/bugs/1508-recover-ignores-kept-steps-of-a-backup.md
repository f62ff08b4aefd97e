# `instep recover` ignored a restored backup's kept steps

Status: fixed.

**Found by** an independent review of saved data.

**How it showed.** After a restore the job went back to step 0 although the kept step 30 was whole, or it went on and deleted the backup's kept steps.

**Cause.** Only the kept steps of the newest record were tried or carried over, and that record had dropped the backup's.

**Fix.** The kept steps of every record are tried, and those that are still there are kept again. The search also reads the last record before each gap in the store's numbers, so later terms can't hide a backup's record.

**Test.** Scenario 1508.

**Cost.** A search that can't rebuild the newest step lists the store's objects once.
