# The least `--disk` that is accepted fills up

Status: fixed.

**Found by** an independent review of saved data.

**How it showed.** With `--disk 130MB`, a state of 40 MB and steps of 4 MB, three hosts without a store stalled for 3 s every five seconds, and their writes failed.

**Cause.** On such a disk, two snapshots are often of consecutive steps. A record keeps one step of slack for a learner, and disks are trimmed by step, so the older snapshot stayed. The next one did not fit, and the log then filled the disk.

**Fix.** The slack is given up if it would keep a snapshot that nobody reads and that the disks have no room for.

**Test.** tests/test_least_disk.py.

**Cost.** On such a disk, a learner that has only just begun may have to load the newer snapshot.
