# A host that replaced its link to the leader was removed as gone

Status: fixed. No step was lost.

**How it showed.** In a run of 1,000 hosts, one healthy host "is gone" 2.8 s into the job, and was back 1.3 s later. Its process had not ended.

**Cause.** An agent that has heard nothing of a coordinator for 1.5 s dials it again. It closed the old connection as soon as the new one had finished its handshake, and sent its greeting afterwards. A leader
that ticked between the two found a member without a link, which is how it learns of an exit. No slack or `--patience` applies to that.
The run's logs don't record a host's dials, so that this was its cause is inferred. A proxy that stalls the link and delays the new one by 100 ms gives the same two lines in the log.

**Fix.** The old connection stays open until the coordinator closes it, which it does on the greeting (`agent/coordinators.rs`). The order of two sockets' events is the shell's, so the test
is on real processes: `test_a_host_that_replaces_its_quiet_link_to_the_leader_is_not_taken_for_gone`.
