# On a busy machine, a host that had missed the job's end failed with `DataLost`

Status: fixed. Nothing was lost.

**Found by** CI, in `test_a_leader_without_a_quorum_tells_a_late_host_of_an_early_stop[kill]`.

**How it showed.** A host was started again after an early stop. Its worker, with a `timeout` of 14 s, raised `DataLost` in place of ending as `"stopped"`.

**Cause.** The host tells such a worker of the end after 10 s in which nothing came for it. That raced with the worker's `timeout`, with 4 s to spare for any `timeout` of 14 s or more. Two things used them up.
- The 10 s began again whenever the worker was silent for 180 ms.
- The host's clock stops while the host stands still, and the worker's `timeout` runs on.

The first guess was that the restarted coordinator's ledger lacked the end. But the coordinator logs the end only once the ledger has it. CI's log does not show which of the two causes struck.

**Fix.** A silence only interrupts the 10 s. Every `timeout`, and not only a short one, stands still while its worker is going to be told of an end. The margin of 4 s is gone.

**Cost.** A host that is started after an early stop waits for its whole `timeout`, which is 4 s longer. A worker that wants to go beyond a finished job's last step, and can't get the state, fails 10 s later.

**Test.** `test_a_worker_that_keeps_losing_its_core_is_told_of_a_missed_end` and `test_an_agent_that_stands_still_does_not_turn_a_missed_end_into_a_loss` in tests/test_job_ends.py. Both fail with `DataLost` without the fix.
