# A host exited if it started while every sync failed

Status: fixed.

**Found by** an independent tester, as a lead.

**How it showed.** The host exited with 1, so its pieces were out of reach, and it did not go on when the disk had recovered.

**Cause.** `LockedDir::open` synced the directory's parents, and put up only with a full disk.

**Fix.** They are synced before the first write, and that is repeated until it succeeds. `Disk::restore_records` now also restores the record of an older state, which another lead had named.

**Test.** The last tests of tests/test_bad_disks.py and of crates/storage/tests/storage/disk.rs.

**Cost.** No further sync on a healthy disk. A disk whose syncs fail shows that at the first write, and no longer at the start.
