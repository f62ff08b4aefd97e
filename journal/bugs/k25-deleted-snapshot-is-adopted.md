# K25: A snapshot that had been deleted took the place of a sound one

Status: fixed.

**How it showed.** The store loses the record of a new snapshot, which only the ledger has. A leader on another ledger fences the store, and deletes that snapshot's slices to
make room. The first ledger's next leader put the deleted snapshot in place of the older one, which was whole. With the hosts' disks gone, the job waited for `instep recover`.
An independent review of `17b4704` took it from this journal's open findings or the documented limits. Who first found it was not recorded.

**Cause.** `with_newest_snapshot` assumed that of two snapshots it is the older that may have been deleted.

**Fix.** When the two differ, the leader lists the store's objects. It keeps the older snapshot if the store has everything that this one needs, and not everything for the
newer (`recovery/snapshot_choice.rs`).

**Test.** `a_newer_snapshot_that_has_been_deleted_does_not_take_the_place_of_a_sound_one` in `crates/sim/tests/scripts/lost_records.rs`, which fails without the fix.
The script deletes the slices itself, in place of the other leader.

**Cost.** One listing of the store, only in a takeover after the store has lost a record with a snapshot.

**Review.** An independent review read the change and ran its script, and found no fault. A takeover lists the objects only if the two snapshots differ.
