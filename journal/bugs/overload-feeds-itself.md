# Overload made a wide job redial, remove hosts and change its leader

Status: fixed. It is fixed, within the limit that [thousand-hosts.md](../thousand-hosts.md) gives.

**How it showed.** With 1,000 hosts, one preemption stopped the job for 41 s and removed 85 healthy hosts. At that job's start, the leader was deposed 11 times in 11 s.

**Cause.** After one broken link every host dialled all its peers anew, and a link's deadline of a second included its handshake. The leader renewed its
office only from a tick, on the thread and in the queue that all hosts' messages share.

**Fix.** See [thousand-hosts.md](../thousand-hosts.md).

**Test.** `crates/sim/tests/scripts/overload.rs`, of which six scripts fail with the changes turned off, and
`test_a_wide_job_on_too_few_cores_gets_slower_removes_nobody_and_keeps_its_leader` in `tests/test_drill.py`.

**Cost.** A split with four or more hosts on each side stops the job for about 11 s. A leader that dies within a few seconds of a takeover is replaced up to 4 s later.
