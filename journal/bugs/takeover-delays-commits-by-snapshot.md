# A takeover delayed commits by snapshot by two further snapshots' time

Status: fixed.

**Fixed.** Nothing that had a receipt was lost.

**Symptom.** On a store where a snapshot takes 12.6 s, the first commit after a restart of the coordinator came after 39 s. Without the restart it came after 11 s.

**Cause.** The proxy saw the new leader write a segment of 34 MiB, with about 17 of the 70 unsaved steps, and a snapshot of all of them. `by_snapshot` wanted a snapshot at once, could not order it while the hosts checked the store, and fell back to the log.

**Fix.** The log stays paused during those checks, which end within 2 s. Hosts also drop the queued puts of the old term's snapshot. In one run the commit then came after 24 s, and no segment was written.
The rest is the old snapshot's four puts, which were all under way and are not cancelled.

**Test.** `test_a_takeover_costs_commits_by_snapshot_one_snapshots_time_at_most` in tests/test_save_modes.py.
