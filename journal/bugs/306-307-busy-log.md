# 306, 307: A busy log starved snapshots and learners, and filled the disk

Status: fixed.

**How it showed.** With large steps and little compute, the disk was nearly always writing the log. A joiner never caught up (306). A snapshot
took so long that the log filled the disk first, and the job never took another step (307).
An independent review of `17b4704` found it.

**Cause.** While the log was busy, all reads and all slices of a host shared 64 MB/s, however fast its disk was. And without a store, steps
went on with no regard for the room that the next snapshot needs.

**Fix.** Reads are no longer held back. Slices get as many bytes as the log writes, so a snapshot of 15.8 GB lets at most about as much log in.
Heartbeats say how much room each disk has. A snapshot is ordered early once the log has taken half of the room that is left for it, and steps wait
for that snapshot before they would take its room (`retention/disk_room.rs`). They wait only for a snapshot that fits and isn't failing, and never for
a learner. The room is that of all working disks together, so a small disk among large ones [may still fill](large-disk-hides-small-ones.md) and be left out. The log also
begins a new file after each trim, since its open file kept up to 16 old steps.

**Test.** `tests/test_tight_disk.py`, which fails without the fix, and the unit tests in `agent/src/gate.rs` and `disk_room.rs`. Scenarios 306 and 307 pass.

**Cost.** A job whose disks are always busy takes its steps at half the speed while a snapshot is saved, and learners' reads compete with its log. On
a tight disk snapshots come more often, and steps wait for them. A field in the heartbeat.

**Review.** An independent review made the simulator's leader believe that the disks never have room for a further step, and the seeds of `seeds.rs` still
passed, so it found no deadlock between steps and snapshots. The scripts showed one more cost: on a tight disk, steps also wait while the snapshot waits for
a spare that can't copy it. `status` then names that spare or the lack of room.

A second review ran the job of `tests/test_tight_disk.py` on one to three hosts, with `commit` and with `advance`. Equal disks never filled. Small disks beside a large one
did, also two of three, so that only the large one took copies meanwhile. Every job finished.
