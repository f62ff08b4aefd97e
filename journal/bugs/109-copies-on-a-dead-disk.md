# 109: The copies on a dead disk still counted

Status: fixed.

**How it showed.** A host's volume was detached while its process lived. No repair began, and `status` said that the job survived two more lost
disks. With `--copies 1`, steps were confirmed on top of a log with a hole. An independent review of `17b4704` found it.

**Cause.** A copy counted while its host was heard, whatever that host said of its disk.

**Fix.** The copies on a disk that fails, hangs or is full don't count while another disk works, so a new snapshot replaces them at once. That also holds for copies that
are synced and not yet committed. If no disk works they do count, since a full disk still has its pieces, and `survives` says `AT RISK`.

**Test.** `the_copies_on_a_disk_that_dies_under_a_live_host_are_replaced_at_once` and `a_lone_disk_that_is_full_is_at_risk_and_not_lost` in
`crates/sim/tests/scripts/copies.rs`, which fail without the fix. Scenario 109 passes.

**Cost.** One snapshot when a disk fills or hangs. With `--copies 1`, commits wait for it.

**Review.** An independent review filled the disks of all members of one, two or three hosts beside a spare, in the simulator, with one copy and with two. The job always went on.
