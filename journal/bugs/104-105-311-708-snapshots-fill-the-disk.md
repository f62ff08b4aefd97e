# 104, 105, 311, 708: Snapshots that nobody needed filled the disk for good

Status: fixed.

**How it showed.** A job on a disk with the documented room stopped for ever after a kill (105) or a notice (311) in the middle of a snapshot.
Each such death added to the disk (708). With a small state it needed no fault at all (104).
An independent review of `17b4704` found it.

**Cause.** Disks were trimmed by step, so the slices of a snapshot that was given up stayed until a later one was committed, and that one
didn't fit beside them. And up to 16 snapshots shared a file, which couldn't be freed while it had the current one.

**Fix.** Each snapshot has files of its own. A host's heartbeat lists the snapshots on its disk that none of its records names. The leader
answers with those that no record will ever name, and the host deletes them and drops their queued writes. The host can't decide that by
itself, since a record that names one may be on its way. The leader answers only once its fence is committed. Snapshots before the
recorded one, which learners and exports may hold, are left to the trim.

Until an accepted loss or a change of store is followed by a snapshot, an operator's next decision may rest on any snapshot from before, so those stay. At first
all did, and each failed try added to the disk. A snapshot's id now shows its generation, so those that were begun since the decision are deleted as usual.

**Test.** `abandoned_snapshots.rs` among the simulator's scripts, and `full_disk::snapshots_that_were_replaced_take_no_room_from_the_next` in
`crates/storage`, which fail without the fix. Unit tests cover what must be kept. Scenarios 104, 105, 311 and 708 pass.

**Cost.** A field in the heartbeat, and a new message. Twelve bits of a snapshot's id are no longer random. A snapshot begins a new file, which is usually one that was let go.

**Review.** An independent review read the fix, looking for a snapshot that is deleted although a record in flight, a reserve, a learner or a later leader needs it, and found none.
It did find that `test_a_disk_of_another_job_is_turned_away_and_left_as_it_is` now failed at times. A short job leaves an empty file of slices behind, and a
host renamed empty files as soon as it opened a directory, also another job's. It now does so at its first write
(`ownership::files_that_were_let_go_keep_their_names_until_the_host_writes`, which fails without that).

A second review read the rule against takeovers, holds and the reserve. In the simulator it cut a snapshot short by a blackout at twelve moments, restored an older ledger,
and then lost the ledger in a second blackout, with one to three copies. It found nothing.

A further review read the deletion after an accepted loss, and tried a second loss before any new snapshot (`a_second_loss_can_go_back_to_the_snapshot_from_before_the_first`). No needed snapshot was deleted. It ran no script with a change of store.
