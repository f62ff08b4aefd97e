# A job that had lost its initial state rejected every new one

Status: fixed.

**How it showed.** An accepted loss takes the job back to step 0. That snapshot is then lost too, and a second `instep recover --accept-data-loss` makes the job begin anew.
It never does: every first snapshot is given up, since "not every worker has that step's result". This was 16 of the 26 failures in [200,000 seeds](../sweeps.md), such as `--trace 501017670` on `05eda2c`.
A sweep of the simulator found it.

**Cause.** The first loss saved the hash of the state that it kept, under that state's attempt. The second loss left that hash in the record. Every initial state has the same attempt, so each new one was
compared with the old one's hash.

**Fix.** `CommitRecord::truncate` drops the hash together with the snapshot.

**Test.** `a_job_that_has_gone_back_to_step_0_and_then_lost_that_state_takes_a_new_one` in `crates/sim/tests/scripts/recover.rs`, which fails without the fix.

**Cost.** None.

**Review.** An independent review added a restart of the leader between the two losses, an emptied ledger after them, and a host that was about to fetch the
lost state. The job began anew in all five variations.
