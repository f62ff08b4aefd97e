# The oracle took the report of a lost copy for a new commit

Status: fixed.

**Found by** the simulator: `--always kept`, seed 10093, with "Slice 0 of step 4 is committed with 2 of 3 copies".

**What happened.** The snapshot of step 4 was rightly committed on two disks, while the third host was away. A fault then damaged one of them.
A minute later its host told a new leader so, and the next record [marked that copy as lost](1255-deleted-files-count-as-copies.md). That record had no segment and no new snapshot, and released nothing.

**Cause.** The oracle counted the copies of a snapshot whenever its description had changed, and the mark changes it. By then the third host was sound, so it demanded a copy there.
The product must record the loss first, since the mark is what starts the repair. The accepted loss in that seed played no part.

**Fix.** `is_news` in `sim/src/oracle/copies.rs` passes over a change that only marks copies as lost. A new snapshot, a handover and a repair are judged as before, and `check_lost_copies` still demands that the lost copy is replaced.
A unit test has each case.
