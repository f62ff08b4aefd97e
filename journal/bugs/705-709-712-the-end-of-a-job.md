# 705, 709, 712: A job had no end but `until`, and the end of any loop counted as one

Status: limit. It is fixed, but for the waits named under **Left**.

**How it showed.** After an early stop by `break`, a spare below `--min-workers` and a host that had been paused waited for their whole `timeout` (705). So did a host
that came back after the end to a restarted coordinator, whose quorum had left with the other hosts (709). A job whose only host was lost between two loops was
called finished (712). A dry run of `instep recover` on a finished job without a store waited for a host.
It was among this journal's open findings or documented limits, and an independent review of `17b4704` reproduced it.

**Cause.** The ledger had one fact, `finished`, which is set when the members reach the end of any loop, and only a leader with a quorum passed it on.

**Fix.** `finished` stays, since it releases the members. Two facts stand beside it.
- `closed` is set when a worker that has had no notice closes the job after a loop's end at the newest step. While samples are left, `status` says "finished" only then.
- `deserted` is set when the last members leave their loops early without a notice. A worker that has seen the job run, and can be offered no step for 10 s, ends as
  `"stopped"`. So does a new worker that can't get the state, if its host last saw the job at an earlier step, by its memory or its disk, but only just before its `timeout`. Any other new worker
  waits, or no such job could be run again. A download anywhere in the job starts the 10 s again.

A starting leader without its quorum tells hosts that are no witnesses, and are behind its ledger, where the job has finished, and those of them that took part in it also of an early stop. It sends the ledger's record, so a host that was paused can tell its
workers what became of their attempt and give them their receipts: every step of a finished job is committed. It never passes on an operator's stop.
The dry run answers at once that the job has finished and that its hosts are needed for a check.

**Test.** `tests/test_job_ends.py`, whose tests of these cases fail without the fix. Scenarios 705, 709 and 712 pass.

**Left.** Without a store, two hosts still wait for their `timeout`: one with an empty disk that comes after an early stop, and a witness of the last record under a leader without its quorum.
Each has the same disk, command and messages as the first host of another run, which must wait for the others, so no rule can end only one of them. Two tests in that file, which are expected to fail, show them.

**Cost.** Two kinds of ledger entry, two fields in the saved `Record`, and new messages. A spare below `--min-workers` no longer waits for replacements if every member has
called `sys.exit(0)` without a notice. A job whose workers are killed after their last step, and before they close it, is called finished only after another run.
A host that had dropped out, and is started after an early stop, waits for nearly all of its `timeout` before it exits with 0.

**Review.** An independent review had three members `break` after different steps. With `--min-workers 1` all hosts exited with 0.
With `--min-workers 3` the two that were left waited for a replacement until their `timeout`, as they do after any other
departure.

A second review varied scenarios 709 and 712: one to five hosts, one or two of them late, killed, paused or with an empty disk, a store or none, `commit` or `advance`, and a restarted leader.
Only a host that was paused after `advance` waited, under a leader without its quorum. That is fixed, and `test_a_host_that_was_paused_after_advance_ends_under_a_leader_without_a_quorum` tests it.

A third review found that such a host at first ended after 10 s. If it was the first of another run, it left with 0, and the run lacked it.
`test_a_host_that_had_dropped_out_may_be_the_first_of_another_run_after_an_early_stop` fails without the longer wait. The review found no harm in a host taking the record of a leader without a quorum: it doesn't
vote or sync on that record, and shows it to the next leader. `crates/sim/tests/scripts/missed_ends.rs` tries that with a restored ledger.
A fourth review started such a host alone. With a `timeout` of 20 s it exited with 0 after 17 s. With one of 5 s, which is shorter than the 10 s that it must wait in any case, it failed with `DataLost`, although nothing was lost.
So did a host that came after a finished job. A `timeout` below 14 s now stands still during those 10 s, once they have begun, which takes a second. `test_a_short_timeout_does_not_turn_a_missed_end_into_a_loss` fails without that.

**Review.** A fifth review saw that test fail on the earlier code, and still got `DataLost` with a `timeout` of 1.2 s. The `timeout` now stands still from the first ping, unless the leader has just given a reason to wait on.
One that runs out between two pings raises `Unreachable`, and speaks of no loss. `test_no_timeout_is_short_enough_to_turn_a_missed_end_into_a_loss` fails without that.
A sixth review read that change for a wait without an end and for a real loss that it would hide, and found neither. It ran no new case.

Every `timeout` now stands still in this way: see [missed-end-on-a-busy-machine.md](missed-end-on-a-busy-machine.md).
