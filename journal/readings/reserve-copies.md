# Second readings: copies of the reserve under a starting leader

An independent review, which wrote none of the code, judged the change to the simulator's oracle that came with [this fix](../bugs/reserve-ends-the-stay.md). The rule is that of
[first-round.md](first-round.md): the old test must have been wrong, and the new one must be as strict.

| commit | change | verdict |
| --- | --- | --- |
| `95ff636b` | A host may write to the disk of the job whose starting leader it has taken copies from | Accepted for writes of pieces: the old rule called the disk of a host without a leader another job's, even if it was that job's own. **Rejected for the rest.** The same check guards trimming, deleting snapshots and replacing the commit record, which such a host has no reason to do. Those three have the old rule again |

The commit says that a write to another job's disk is still found. That is true, but the fix's own script with a foreign disk did not show it: it passed with the host's check in `Witness::take_pieces` removed.
`a_starting_leader_copies_nothing_to_another_jobs_disk_that_has_lost_its_record` is new, and the oracle objects to it without that check.

## What else was checked
- A disk that has only such copies has no commit record, so the quorum rule treats it as it treats an empty one. Its pieces can only make a leader wait. `hosts_that_have_only_copies_of_the_reserve_make_no_quorum` shows this with a sound ledger and an old one.
- Another job's starting leader can claim an empty directory, if the host dials it and that job has a reserve to copy. The host then exits when its real job welcomes it, and says why. A running leader of that job could always do the same. This was read from the code, and not run.
- Rivals of the same job, on a current or an old copy of the ledger, lost no step in scripts that stopped them at various times. Those scripts were not kept.
