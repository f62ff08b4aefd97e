# Hosts exited with 0 although the store had lost the last snapshot

Status: fixed.

**How it showed.** An independent tester deleted the store's objects while a program evaluated after its loop. The hosts exited with 0, and the export failed. On new hosts the whole job was lost.
After a first fix, a second review still got exit code 0 and no model if the loss came just before the exit, if puts failed, or if the disks had lost the slice too.

**Cause.** At first a finished job ordered no repair. Later it did, but the hosts were dismissed on a listing that was up to 2 s old, and after 10 s in any case. Their exit code did not depend on the store.

**Fix.**
- Workers whose loops have ended can't save another snapshot, since the program may have changed the state. So the hosts upload the slices that they have kept (`store/restoring.rs`). Each is checked against the commit record's checksum and written under its old name.
- In a later run, a worker stays until the leader has listed the store. If the snapshot is lost there and no member is heard, such workers save another (`lacks_newest`).
- A host of a job that has ended exits with 0 only after [a verification](../verifying-the-store.md) that began after its programs had exited. Otherwise it exits with 1, and says to keep its disk.

**Tests.** `crates/sim/tests/scripts/store_verification.rs` and `last_snapshot_lost.rs`. On real processes, `test_a_snapshot_that_is_damaged_just_before_the_program_exits_is_put_back` and
`test_a_run_fails_if_its_last_snapshot_is_lost_and_its_host_cannot_put_it_back` in `tests/test_store_change.py`.

**If the store and every disk have lost a slice,** the hosts used to exit with 1. The log before the snapshot is deleted, and the workers' state belongs to the program once its loop has ended. There were two designs.
- A worker could save an untouched state when it closes the job, proved by the saved hash. That does nothing for a program that has loaded its best weights, or has exited.
- The hosts keep the slices that their workers have copied for the last snapshot. These are in memory already, on two hosts each, and outlive the workers. This serves every program, so it was built.

A host keeps the slices of the job's snapshot while that is of the newest step (`host/persist/kept_slices.rs`). It uploads a private copy, which it first checks against the commit record's checksum, since a worker can still write to its arena.
The cost is that a snapshot's memory, twice the state over the whole fleet and at most once on a host, stays in use while the programs evaluate.
`a_slice_that_the_disks_have_lost_too_is_replaced` failed before this. `test_a_snapshot_that_the_store_and_the_disk_have_lost_is_put_back_from_memory` shows it on real processes. If the memory is lost too, the hosts still exit with 1.

**Review.** An independent review tried twelve variations of this and of [the forgotten damage](damage-forgotten-at-a-takeover.md) on real processes. In one, a run without `--dir` said to keep its directory, and then deleted it. It now keeps it.

**Limit.** A loss after the last read can't be seen by a host that has exited.
