# L5, L9, L10, L12, L15: Steps are lost when everything that knew of them is restored or gone

Status: limit. It is open. No fix is possible for a restore or a loss that leaves no trace. The case of L9 in which the log is kept is [fixed](log-of-lost-records.md).

**How it showed.** Each row has a script in `crates/sim/tests/scripts/limits.rs`. An independent review of `17b4704` took this from the documented limits of the promises, and counted it as a bug.

| | what happens | what looks the same, and must go on |
| --- | --- | --- |
| L5 | Without a store, the ledger and every host that knew of later hosts are restored, and the later hosts are away. Their steps are committed again. | Any restart of a job with all of its hosts. |
| L6 | The ledger is lost, the hosts are away, and `instep init` is run again. It creates a second job. | The creation of any job. |
| L9 | The store is restored or loses its newest records, and the ledger and every host are gone. Those steps are committed again. | Any restart from the store alone. |
| L10 | A leader is paused, and a run with another ledger and other hosts takes the store over. The store is restored, and the first leader commits the other's steps again. | Any pause of a leader. |
| L12 | A store is emptied of its records [and its data](init-beside-a-jobs-data.md), and another job is created there. A put or a deletion of the first job that is on its way may still land there. | The creation of any job with a store. |
| L15 | The store carries out a deletion after it and the ledger have been restored to before it, and so loses objects that the job needs again. | A deletion of what a snapshot has replaced. |

**Cause.** The restore or the loss has removed every trace of what came later, from all places that the leader can name.

**Fix.** None is possible. In the first five rows every byte that can be reached is the same in both columns, so any rule acts alike in both. It can't wait for more evidence either, since nothing names
a host or a store that could bring some: in the right column that wait would never end. Asking an operator each time only passes the question to someone who has the same bytes, and who
in L6 and L12 has just answered it. In L15 the request was right when it was sent, and no process of the job need run between the restore and its effect.
The restored objects are the very ones that it names, so no condition on them tells the two columns apart. A store has no deletion that depends on another object, and a job that never deletes fills any store.

**If the log is kept.** In L9 the store may lose records and keep the log of their steps. Its names then [show the loss](log-of-lost-records.md), except that of the records after the last segment was begun.
Those steps look like ones that were saved and never committed, after which the job must go on.

The job does stop with two histories if a host that has the later steps returns, and in L15 the members replace the lost objects if they still have the state.

**Test.** These are expected to fail, in the order of the table:
`hosts_that_are_restored_with_the_ledger_do_not_commit_the_steps_of_later_hosts_again`,
`init_is_refused_after_the_ledger_is_lost_while_the_hosts_are_away`,
`a_store_that_has_lost_its_newest_records_is_not_believed_once_the_ledger_and_the_hosts_are_gone`,
`a_leader_that_wakes_to_a_restored_store_does_not_commit_a_rivals_steps_again`,
`no_job_is_created_in_a_store_that_has_lost_all_that_another_had_there` and
`a_deletion_that_outlives_a_rollback_takes_nothing_that_the_job_needs`.

**Cost.** None.
