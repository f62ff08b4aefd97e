# `status` never called a job finished if its other members vanished as it ended

Status: fixed.

**How it showed.** Once, three of four hosts of a job without a store were lost at its last step. The last snapshot was saved, and the job was never shown as finished. The logs of that run are gone.
The simulator then lost three of four hosts at 28 moments around the last step, in about 1,300 set-ups. In 60 the ledger said that the job was finished and closed, and `status` did not, and waited for nothing.
Who found it was not recorded.

**Cause.** `status` calls a job with samples left finished only once its members have gone. These hosts had vanished without closing their connections, just after the finish.
If all members are silent the leader removes none, since nobody waits for them and it may be the one that is cut off.

**Fix.** For `status`, a member whose host has been silent for 3 s has gone (`has_finished` in `coordinator/finish.rs`). The ledger is as it was.

**Test.** `status_calls_a_job_finished_although_its_other_members_vanished_as_it_ended` in `crates/sim/tests/scripts/missed_ends.rs` fails without the fix.

**Cost.** If such a member was only paused and begins a further loop, the job is shown as running again, as it would be after that member's removal.

**A wait that looks alike.** If the three are lost a few milliseconds earlier, the ledger names the last snapshot, but that record has only one witness left. The job then [waits for a second host](704-716-one-copy.md), as it should,
and `status` says so. It finished once a new host came, the old ones returned, or `instep recover` was run. The first sighting may have been either case.
