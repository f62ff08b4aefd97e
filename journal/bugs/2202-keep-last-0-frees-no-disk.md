# `--keep-last 0` frees no disk in a finished job

Status: fixed.

**Found by** an independent review of the operator's tools and the upgrade.

**How it showed.** On one machine, `--dir` kept 11 states and the store 8, also after a second run. No fault.

**Cause.** `Writer::recycle` (crates/storage/src/disk/writer.rs) keeps freed files as spares. `Deleter::unkept` is lost when the run exits.

**Fix.** The commit record names the newest step that a lower `--keep-last` has dropped, so any later leader deletes what is left up to that step. This replaces the list in the leader's memory.
A run on one machine stays for that deletion, for 10 s at most, and the next run goes on with it. A disk keeps only as many spare files for snapshots as its last snapshot took.

A job that has saved no snapshot since a change of its store or an accepted loss still trims no disk, since those disks may have its only other states.

**Test.** Scenario 2202 in tests/attacks, and `many_snapshots_that_are_let_go_at_once_give_their_space_back`.

**Cost.** A commit record has one more field. A host's first snapshot after a restart is written to new files, whose sync is slower. That was not measured.
