# Steps were committed again although the store's log showed that it had lost their records

Status: fixed. What leaves no trace is still [open](l5-l9-l10-l12-l15-no-evidence-is-left.md).

**How it showed.** A store lost its newest commit records and kept its data, as when only the folder `records` is restored. The ledger was lost or restored too, and the hosts were away. A new leader went on
from the newest record that was left, and committed the later steps again without a word. This was listed as part of L9. Who found it was not recorded.

**Cause.** Nothing in the log said whether its steps had been committed, and a starting leader did not look at it.

**Fix.** Twelve bits of a segment's id now say which step was committed when the segment was begun (`Segment::new_id`), and the id is part of each object's name. A starting leader lists the objects
if its ledger is lost or old, or if none of the job's hosts has answered. If a name shows a committed step beyond every record in sight, it waits for a host or a ledger that has the record, or for `instep recover`.
The log of steps that were never committed names no such step, however long it is, so no sound job waits. The log's size would have been a worse sign, since repeated writes and aborted attempts add to it.

**Test.** In `crates/sim/tests/scripts/lost_records.rs`, `a_store_whose_log_shows_that_it_has_lost_records_waits_for_the_hosts`, `steps_that_only_the_log_shows_are_given_up_once`,
`the_operator_is_asked_if_the_log_shows_lost_records_and_every_host_is_gone` and `the_log_shows_lost_records_although_the_ledger_has_lost_the_very_same` fail without the check. So does
`test_a_store_whose_log_shows_that_it_has_lost_records_waits_for_a_host` in `tests/test_recovery_store.py`. `the_log_of_steps_that_were_never_committed_causes_no_wait` is their control.

**Cost.** Such a leader makes one more listing, and waits while that fails. A takeover with a sound ledger and one of the job's hosts makes none. With a store, a segment's id has 52 random bits in place of 64.

**Limits.** No name shows the records that came after the last segment was begun, which is usually one. The names are not looked at by a leader whose ledger has gone back to the store's very record
while a host is there that knows of no later one, unless it has listed the log before that host came. That would take a listing in every takeover.

**Found by an independent review.** A leader that was already waiting forgot what the log had shown as soon as a host with an old disk arrived, and committed the steps again. A listing now counts for as long as the leader has it.
`a_host_with_an_old_disk_does_not_end_the_wait_for_records_that_the_log_has_shown` fails without that. The review also [read the replaced tests](../readings/lost-records.md).

**The operator was asked twice** if the lost records included that of an earlier `instep recover`. The next one used the same generation again, so the log of the lost one still counted.
A new generation is now above those of the listed objects. `they_are_given_up_once_although_the_store_has_also_lost_the_record_of_an_earlier_recover` fails without that.

**`instep export`** did not look at the names, and wrote an older step without a word. It now fails unless it has `--allow-older` or `--step`, at the cost of one listing.
