# The log is lost after a healthy survivor has dropped its state in order to replay it

Status: fixed.

**How it showed.** An independent review of [the fix for a survivor's drift](drift-that-nobody-else-has-hashed.md) ran five hosts without a store. Four workers hung before they had hashed a result. The fifth's host read
the saved data, and its worker dropped its state. Then the other four disks were lost. Part of the log had been only there, and the job waited for `instep recover`, which gives up committed steps.
That is more than the two disks that the job is promised to survive. But without the replay the survivor would have kept the state, and could have saved it. The loss of an object in a store has the same effect.

**Cause.** The host kept the snapshot, but let go of each step once it had read it, and fetched the log again for the worker.

**Fix.** It keeps the log in memory until the result's hash is saved, if that takes at most 512 MiB, the limit of the steps that are not committed. A step counts as 512 KiB at least.
A longer log is written to the host's own disk as it is read, and the worker drops its state only once all of it is synced (`host/log_copy.rs`). Fetches look on that disk first.
The host skips the pieces that it already keeps, and begins only if the copy leaves room for a whole snapshot and two steps. The copy is trimmed with the rest of that log.

**With a full disk.** If the disk lacked that room, failed or hung, the survivor still replayed without a copy. A later review lost the steps that way on `759261fb`, with 576 MiB of log. It took three changes for that job to go on.

- The log stays in memory if the disk can't take it. If the disk fails during the copy, the steps that were let go are read again.
- The host keeps the snapshot and that log until a later step or a new snapshot is committed, and serves both from memory. They used to go after the load and after the saved hash, so a worker that died in the replay, or a new host, found nothing.
- With those two, nothing was lost, but the job stood still. The disk had 100 MB left and passed its probes, so the leader asked it for a snapshot of 330 MiB again and again.
  A host that fails to write a slice is now asked last, and a learner is admitted if steps wait for a snapshot that no member's disk has taken.

Saving the state as a reserve first needs the same disk, so it was not tried.

**Attempts.** The host was made to withhold its answer until the copy is on its disk. Five simulated hosts without a store, with four workers paused and the survivor's disk full, then committed nothing
in 300 s, although four disks worked. Without the wait they go on in 4 s. That breaks D38, the promise that a job goes on beside a full disk, in a job that has lost no disk at all, so it was undone.

**Test.** `a_host_keeps_the_log_that_it_has_read_until_its_worker_has_replayed_it` in `crates/sim/tests/scripts/unconfirmed_results.rs`, and the five scripts after it: a long log, a disk that is full or hangs,
the loss of the log beside such a disk, and a worker that dies in the replay. A host whose disk fails outright is no witness, so that job needs `instep recover`, which gives up nothing.
The review's case, on real processes, now goes on by itself with one new host. The simulator has neither downloads from memory nor a disk that takes only small writes.
`tests/test_tight_disk.py` has the third change. Serving a snapshot from memory has only a unit test.
On real processes the copy was run by hand, with the limit set to zero, also with a restart of every process during the replay. It goes into that log's own file, and was deleted with it. No test does that.

**Cost.** Up to 512 MiB of one host's memory during that replay. A longer log takes its size on that host's disk until the next snapshot, about twice the state, and the replay waits for that write: half a minute for 32 GB at 1 GB/s, by arithmetic.
Beside a full disk it takes that much memory instead. Nothing checks that the host has it. One that lacks it should be killed during the read, when the other copies still exist, but that was not tried.
Members whose hashes are tied or disputed [have such a read too](tied-members-drop-their-states.md).

**Review.** An independent review [tried variations](../runs/promises.md#tries-at-breaking-the-fixes) on real processes.
