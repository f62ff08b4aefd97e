# A large disk hid that the small ones beside it were filling

Status: fixed. It is fixed, for disks that the job needs for its copies and that have room for two snapshots and six steps.

**How it showed.** Three hosts without a store had disks of 96, 96 and 2,000 MB, with a state of 8 MB and steps of 4 MB. The small ones filled about ten times each in 120 steps,
and only the large one took copies meanwhile. Three disks of 96 MB never filled. Who found it was not recorded.

**Cause.** [The room for the log](306-307-busy-log.md) was the sum of all disks, divided by `--copies`. But a disk takes only one copy of a piece.

**Fix.** The room is what fits with each copy on another disk (`retention/disk_room.rs`).

**Test.** `a_large_disk_does_not_hide_that_small_ones_are_filling` there, which fails without the fix. On real processes those disks no longer filled.

**Cost.** Beside such a disk, snapshots come sooner and steps may wait for them, as if all disks were that small.

**What still fills.** A smaller disk would ask for a snapshot in nearly every step, and one that the others can stand in for costs no copy. Both are left to fill, and the others
[take their share](../../docs/promises.md#what-each-setting-survives). A lone host of that job went on with 28 MB, at 3.5 s a step, although [the manual](../../docs/sizing.md#room) asks for over 32 MB.
With 22 MB, which is less than two snapshots and the two steps that are kept beside them, it waited and said that the disk was full.

**Review.** An independent review saw the test fail without the fix, and read the rule for a way to make steps wait without end. It found none. It did not try real disks.
