# The least `--disk` that is accepted fills up

Status: fixed.

**Found by** an independent review of saved data.

**How it showed.** With `--disk 130MB`, a state of 40 MB and steps of 4 MB, three hosts without a store stalled for 3 s every five seconds, and their writes failed.

**Cause.** On such a disk, two snapshots are often of consecutive steps. A record keeps one step of slack for a learner, and disks are trimmed by step, so the older snapshot stayed. The next one did not fit, and the log then filled the disk.

**Fix.** The slack is given up if it would keep a snapshot that nobody reads and that the disks have no room for.

**Test.** tests/test_least_disk.py.

**Cost.** On such a disk, a learner that has only just begun may have to load the newer snapshot.

**It came back once,** in one of twenty runs, when a host began to keep its old snapshot if a new one was saved without it ([1252](1252-pause-lowers-the-copies.md)). In both failures that were kept, just the hosts whose writes failed had saved such a record.
Nothing is deleted while it does, so it now does that only if the room that is left is at least the smallest `--disk` that the job accepts: two snapshots, eight steps and 16 MiB.
Multiples of the state were tried first. Three brought 1252 back, with two the disk still filled in 2 of 42 runs, and 2.25 suited only those two tests' steps. On a smaller disk, a short pause can again lower the copies for a moment.
