# A drifted survivor was believed although the other hosts came back before its state was committed

Status: fixed.

The wait of 5 s that this page describes is gone, since [no survivor is believed any more without an operator](drift-that-nobody-else-has-hashed.md).

**How it showed.** The check of the promises, which an independent review wrote, ended its job `sole_survivor_drifts_without_a_store` with a wrong model in every run. One host of six drifts as the other five are killed,
and those restart 10 s later. That had been put down to a limit for which no fix is possible.

**Cause.** The argument for that limit is that a sound survivor must go on if the others never return. But a lone host commits nothing, so in this job nothing rested on the survivor's hash when they did return.
The leader's belief was final, however. The first host that came back became the second disk for the drifted snapshot, a moment before the rest brought the log that could have checked it.

**Fix** (`coordinator/result_hash.rs`, `returning_members.rs`). The leader stops believing the survivor once the disks have every piece again, and drops the snapshot that its hash has proved. The result is then checked as usual:
by the replay of a restarted worker, or by the survivor's own. While a piece is missing, nothing is committed until 5 s after the last restart of a host that has saved data, was a member in that step, or is a witness of the last commit. Each disk counts once, so a crash loop does not prolong that.
A new host ends the wait at once, as before, and so does one that has lost its disk. So do two workers with the same hash.

**Test.** `a_survivor_is_no_longer_believed_if_the_other_hosts_restart_within_seconds_of_each_other` in `crates/sim/tests/scripts/unconfirmed_results.rs` fails without the fix. The four scripts after it lose the survivor,
its disk, the leader or the restarted hosts during the wait.

**Cost.** A job whose sole survivor is sound goes on up to 5 s later for each host that restarts, until every piece is back. Then it waits for a replay, where it used to save a snapshot at once.
If a piece that has come back can't be read, the survivor is believed only after 30 s. If the leader and the survivor's disk are both lost during the wait, the job needs `instep recover`, which loses no step once the snapshot has a second copy.

**Faults of the first drafts,** each found by those scripts.
- The snapshot was committed just after the belief had ended, since snapshots are reviewed less often than records are proposed. It is now dropped at once.
- The survivor was believed again at once, because hosts still reported the downloads that had failed before. Those reports no longer count then.
- A sound job lost all steps if the survivor's disk went during the wait, since the snapshot's proof ended with the open attempt. It now outlasts the survivor.
- So it did if the leader was lost too, since the ledger knew only the first copy of the reserve. It now names the second.

**Review.** An independent tester of the core tried this on real processes, on `7f509a9f`, also with a notice, a kill or a pause of the survivor and with a takeover. It found one gap there. A former member whose disk had no piece of the snapshot or the log
was taken for a new host, and ended the wait at once. If it returned first, the drifted state became the job's, although all hosts were back within 4 s. That happened in 4 runs of 4, and in none of 4 in which a host with a piece returned first.

**A fault of the first fix.** An independent tester found that it counted only the disks that have a piece. If the first host to return had none, as is common with small steps, it was taken for a new host, and the job
ended with a wrong model in 4 of 4 runs of eight hosts. `nor_is_it_if_the_first_host_that_restarts_has_no_piece` fails without the second fix.
A draft of that knew spares only from the ledger's listeners, and the script failed when a spare returned first. A spare that is no witness still counts as a new host, and one that was never away may cost 5 s once.

**Review.** Another independent tester reran that scenario on `636d8caa`, also with a takeover, and 12 generated ones. All 15 held ([details](../readings/testers-handover.md)).
