# A spare's snapshot did not survive a restart of its host

Status: fixed.

**How it showed.** An independent tester found it on `a3e4464c`, on real processes. A job without a store had three members and a spare.

1. Nothing reached the spare any more. One member was killed, and another got a notice and left.
2. The third member committed alone for 2.5 s, and was then lost. The disks of all three were deleted.
3. The cut ended. After 25 s, the spare's host was killed and restarted with its disk.

`instep recover --accept-data-loss` then found no whole snapshot, and **gave up every step,** in 3 runs of 3. Only the steps after the spare's had to be lost. A later review got the same with one member and `--copies 1`.

**Cause.** The simulator's story shows it. The spare had step 11, and the job's snapshot was of step 10. The leader ordered a snapshot from the spare, which was saved and proved.
No commit record could name it, since every witness of the last record was lost. It did not become the reserve either, because `due_reserve` asked whether the job waited for *a second host*, and this job waited for its witnesses.
So for 25 s only the leader's memory described the slices. When the host was killed, the leader logged "gave up the snapshot of step 11: every host that had one of its slices was lost".

The first guess, that the lone member's commits were the cause, was too narrow. They only ended the wait for a second host. `--copies 1` does that too, and so does any new host.

**Fix.** A saved snapshot becomes the reserve whenever the disks that are heard lack a piece, whatever its commit record waits for (`coordinator/durability/replication/lone_disk.rs`).
The ledger and the host's disk then describe it, and other hosts copy it.

**Tests.** In `crates/sim/tests/scripts/removed_member.rs`, `so_it_does_if_the_last_member_has_committed_alone` was expected to fail.
The script before it has `--copies 1`, and new hosts that are there in time. On real processes the job went on from the spare's step in both cases, with and without the restart.

**Cost.** One more entry in the ledger for a snapshot that repairs a lost piece and has to wait for its copies.

**Review.** An independent review [tried variations](../runs/promises.md#tries-at-breaking-the-fixes) on real processes.
