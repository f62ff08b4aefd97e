# 701, 715: A sign of later steps was forgotten, and a stranger's pieces passed for one

Status: fixed.

**How it showed.** Without a store, a ledger was restored, and the host that had committed later steps had lost its commit record.
The leader saw its pieces and waited, but went on when that host left, and confirmed those steps a second time (701). A directory of
another job that had lost its record and its label stopped a sound job for as long as its host ran (715). And if such hosts had no piece
beyond the step after the ledger's, they counted towards the quorum, and a committed step was lost.
It was among this journal's open findings or documented limits, and an independent review of `17b4704` reproduced it.

**Cause.** The sign lived only in the host's answer, and the pieces' job only in a separate file. A disk without its record voted as
long as nothing looked wrong. With an empty ledger, the host didn't report labelled pieces at all.

**Fix.** The name of each file of pieces has its job. A host without a record reports its newest piece and that job, and a starting leader
appends the sign to the ledger (`Record::later_pieces`), where it stays until a term begins. A disk that has lost its record always counts as away.

**Test.** Both scripts in `crates/sim/tests/scripts/later_pieces.rs`, and `disk::pieces_name_their_job_although_every_other_file_is_lost` in
`crates/storage`. They fail without the fix. Scenarios 701 and 715 pass.

**Cost.** A new entry and a new field in the ledger, and new names on the disks. Stopping the host no longer ends the wait. A blackout that destroys
both copies of the commit record on k disks, or on the only one, now waits as if those disks were empty. `instep recover --accept-data-loss`
ends either wait, and gives up no step if the ledger was sound.

**Review.** An independent review read the fix and found no fault in it. It [tightened the simulator's oracle](../readings/storage.md), which believed any sign in the ledger.
