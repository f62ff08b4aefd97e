# An export said nothing of a later snapshot whose records were lost

Status: fixed.

**Found by** an independent tester, as a lead.

**How it showed.** Under `--save snapshots`, a store's records went back to step 20, while it still had the snapshot of step 70. `instep export --store` wrote step 20, with no warning.

**Cause.** Only the names in the log were taken as evidence of lost records, and such a job has no log.

**Fix.** The command warns of any later object. It can't refuse, since a job that was killed just before a snapshot's record leaves the same store, and its export is right.
Its other warning now also names the log's last step, whose commit a job at rest may not have confirmed.

**Test.** `test_export_warns_of_a_later_snapshot_whose_records_are_lost` in tests/test_fork.py. The other warning has none.

**Cost.** The warning also appears for a job that is running or was killed, although its export is right. The hint says so.
