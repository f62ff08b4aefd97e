# L6, K26: A ledger from before the first host began the job again

**Status:** partly fixed. It is open for a coordinator that was paused from before the first host until after the restore. For a second `instep init`, [no fix is possible](l5-l9-l10-l12-l15-no-evidence-is-left.md).

**How it showed.** Without a store, the ledger is restored to just after `instep init`, while the hosts that have committed steps are away. A new host arrives, and step 1 is committed again.

**Cause.** Such a ledger names no host to ask, and is the same as that of a new job.

**Fix.** A ledger that names no host is believed only by a process that has led the job or stood by while another did, or while the `init` that created it is still running
(`check_job_is_new`). Any other waits for the job's hosts or for `instep recover`, and hands over to a standby meanwhile. So a failover before the first host still needs no operator.

A coordinator that was paused all along has seen the job led, and still believes the ledger. It could forget that whenever it is out of touch for half a second, which is as long as a takeover takes.
That was not built: any stall of etcd or of the machine before the first host would then need an operator.

**Test.** `a_ledger_from_before_the_first_host_does_not_begin_the_job_again` in `crates/sim/tests/scripts/new_job.rs`, which fails without the fix.
`a_leader_that_slept_through_the_first_hosts_steps_does_not_begin_the_job_again` in `limits.rs` shows the open case, and is expected to fail.

**Cost.** A job without a store whose coordinators all restart between `instep init` and its first host waits for `instep recover --accept-data-loss`, which costs nothing.
Starting the hosts before `init` avoids that. It breaks the promise that coordinators may be restarted freely, so the script that tested this,
`a_new_job_needs_no_operator_if_its_leader_dies_before_the_first_host_arrives` in `open_waits.rs`, is kept unchanged as an expected failure.

**Review.** An independent review tried real processes: a fleet started as the README says, a coordinator killed after a host had connected but before its workers joined,
and `instep run` on one machine killed 2 to 300 ms after its start and run again. None needed an operator, nor did scripts of a rolling restart and of a long pause.
It found that the cost is met by one ordinary restart of the only coordinator after `init`. The fix was kept, since that wait names its command and loses nothing, while the old bug committed steps twice.
The report of `instep recover` for that wait was garbled, and is mended.
