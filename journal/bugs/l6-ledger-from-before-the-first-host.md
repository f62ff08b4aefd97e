# L6, K26: A ledger from before the first host began the job again

Status: limit. It is fixed, at the cost of a wait that can't be avoided. For a second `instep init`, and for a paused coordinator whose clock stood still,
[no fix is possible](l5-l9-l10-l12-l15-no-evidence-is-left.md).

**How it showed.** Without a store, the ledger is restored to just after `instep init`, while the hosts that have committed steps are away. A new host arrives, and step 1 is committed again.
An independent review of `17b4704` took this from the documented limits of the promises, and counted it as a bug.

**Cause.** Such a ledger names no host to ask, and is the same as that of a new job.

**Fix.** A ledger that names no host is believed only by a process that has led the job or stood by while another did, or while the `init` that created it is still running
(`check_job_is_new`). Any other waits for the job's hosts or for `instep recover`, and hands over to a standby meanwhile. So a failover before the first host still needs no operator.

A coordinator that was paused all along had seen the job led, and at first still believed the ledger. On etcd it now forgets that after a gap in which hosts could have committed steps
(`coordinator/new_job.rs`). For a standby that is half a second, and seeing a live leader restores the belief. For the leader it is 6 s, since a successor commits nothing for 7 s.
The belief also returns once etcd shows that it has run through the gap, by a lease that it has kept counting down (`crates/storage/src/ledger/uptime.rs`).

A coordinator that has restarted believes a ledger on etcd if etcd has counted down a lease from before the job's creation. The creator saves that lease and the time of its grant in the key `created`.
That time is by the clock since its machine's boot, so only a later process on that machine can use it. Other coordinators hand over to that one.
`on_etcd_a_new_job_needs_no_operator_although_every_coordinator_has_restarted` fails without this, and `tests/test_new_job.py` restarts a real coordinator with and without a restore.

**Test.** `a_ledger_from_before_the_first_host_does_not_begin_the_job_again` in `crates/sim/tests/scripts/new_job.rs`, which fails without the fix.
So do `a_standby_that_slept_through_the_first_hosts_steps_does_not_begin_the_job_again` there, and the same for a leader in `limits.rs`.

**Cost.** A job without a store whose coordinators all restart between `instep init` and its first host waits for `instep recover --accept-data-loss`, which costs nothing.
On etcd it does so only if the creator's machine has rebooted or gone, a day has passed, or etcd has restarted or held an election.
So does one whose etcd restarts or holds an election in that time, and ends that after all coordinators have been out of touch for 6 s. After a takeover or such a gap, the first step comes up to 7 s later.
Until the first host arrives, each coordinator asks etcd about its lease four times a second. The lease expires after a day.
Starting the hosts before `init` avoids that. It breaks the promise that coordinators may be restarted freely, so the script that tested this,
`a_new_job_needs_no_operator_if_its_leader_dies_before_the_first_host_arrives` in `open_waits.rs`, is kept unchanged as an expected failure.

**Why no fix can give both.** Take two runs. In one, the coordinator is restarted after `init`, and a new host arrives. In the other, hosts commit steps and go away, everything that the coordinator keeps is restored
to just after `init`, and the same new host arrives. The coordinator and that host see the same bytes in both, so they begin in both or wait in both. A mark of a clean shutdown is in the backup too. A file beside the ledger,
or the ledger's inode, comes back with a snapshot of the machine. Only a process that has run throughout can tell the runs apart, and an `init` that ran until the first host would hang every script that starts the hosts after it.
On etcd, etcd is such a process, but only a clock that has run throughout shows that its memory was not restored. A coordinator on another machine, or after a reboot, has only its wall clock. If etcd's
machine goes back by a minute and that clock is a minute behind, it sees the same bytes and times as after a mere restart. An etcd that has restarted is the same as one that was restored from its own files.

**Review.** An independent review tried real processes: a fleet started as the README says, a coordinator killed after a host had connected but before its workers joined,
and `instep run` on one machine killed 2 to 300 ms after its start and run again. None needed an operator, nor did scripts of a rolling restart and of a long pause.
It found that the cost is met by one ordinary restart of the only coordinator after `init`. The fix was kept, since that wait names its command and loses nothing, while the old bug committed steps twice.
The report of `instep recover` for that wait was garbled, and is mended.

A second review found that a pause of 2.5 s was enough for the wait, and added the question to etcd and the longer lease. It also found that a leader which was paused while its fence landed still committed steps twice. Such a leader now steps
down too, and an `init` that it has not answered no longer vouches for the job. The last three scripts in `new_job.rs` fail without these changes, and `tests/test_new_job.py` pauses a real coordinator with and without a restore of etcd.

A review of the lease on etcd found that its answer could come before the coordinator had read the ledger again. A restore within the next 550 ms then went unnoticed, and the job began again.
An answer now counts only if it was asked for after such a read (`a_leader_that_wakes_just_before_a_restore_does_not_begin_the_job_again`, which fails without that).

**Review.** An independent review of this last change moved the restore from 0 to 1.5 s after the leader's waking, in steps of 25 ms, with and without an earlier pause of 7 s. The job waited in all 240 runs of the simulator. It did not use a real etcd.

A review of the key `created` used a real etcd of one and of three members, with one or two coordinators and up to two restarts before the first host. Each job began by itself. Its files were then restored to before that host,
and each job waited, also after another restart. A restore of etcd's memory was not tried.
