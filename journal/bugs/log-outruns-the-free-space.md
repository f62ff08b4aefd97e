# The log filled a tight disk between two snapshots

Status: fixed.

**How it showed.** `tests/test_tight_disk.py` failed once in `make test` on a busy machine. The log had taken the room for the next snapshot, so the job could neither take a step nor
free the log. With steps of some milliseconds on a disk of 10 MB it failed at once.

**Cause.** [The earlier fix](306-307-busy-log.md) had three gaps.
- Steps waited only while a snapshot was being saved. They ran freely in the 200 ms after one, and whenever a stale report said that not even a snapshot fitted.
- The free space was up to a measurement and a heartbeat old, and only two steps were allowed for that.
- A file of the log is freed only as a whole. The one with the snapshot's own step outlives the trim, and could be most of the disk. A large file that was reused for a few bytes did the same.

**Fix.** Steps wait whenever the next one would take the snapshot's room, and that snapshot is ordered at once. For 3 s after a snapshot they also wait if no further one
seems to fit, since the hosts may still be deleting. A host subtracts what it has written since it measured, and the leader subtracts the steps that were not committed when the heartbeat came.
A file takes at most a sixteenth of the room that there was when it was begun.

A first attempt had only the rules of the leader and the host, and the new test still failed in five runs of six. A listing of the disk at each step showed the third gap.

**Test.** `tests/test_tight_disk.py::test_so_it_does_on_a_disk_that_fills_between_two_heartbeats`, which fails without the fix. The test that first failed is unchanged.

**Cost.** On a disk with less than 4 GB free the log is in more and smaller files. On one that has no room for a second snapshot, steps wait 3 s after the first.

**Review.** An independent review ran one to five hosts on disks of 10 to 24 MB, with `advance` and with `commit`, also beside larger disks, with a state of 7 MB, and with a kill, a pause
and a takeover. All 22 jobs finished, on a busy machine. By reading, steps don't wait for a snapshot that can't be ordered: they wait only while a member can save one, and no longer once snapshots keep failing.
