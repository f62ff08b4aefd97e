# The last hosts left before their handover was done, or stayed for a dead host

Status: fixed. These are four faults around [the handover](last-members-leave-with-every-copy.md) in a job without a store. In the first three, the old hosts exited by themselves, and **every committed step was lost** with their disks (B19).

| How it showed, and who found it | Cause | Fix |
| --- | --- | --- |
| The only coordinator was down for 3 s as the members' loops ended. An independent tester of the core found it on `a744dcd5`. | A departing host that hears no leader exits after 3 s, unless it has been told of a copy. It was told only once the copy had begun. | If all members have a notice and another host stays, the leader tells them in advance, and again with each agreed step. |
| The only successor was cut off from its sources for 15 s. An independent review found it on `d8fc1151`. | After 10 s the successor was excused, and nobody waited for it. | A successor that is excused during the handover is still waited for. |
| The coordinator restarted during the copy, and the successor was paused for 5 s. An independent review found it on `31042c7f`. | Only the old leader knew of the handover. | A leader that begins without a witness keeps the hosts that are already leaving with a last copy. |
| The job's only host restarted, and its worker then left. The host stayed for 40 s, and the job could not go on. The simulator found it on `31042c7f`, with the seed 5250. | The host's dead predecessor was still a member's host, and counted as a successor. | A silent host is no successor if another process with its disk is heard. |

The rules are in `coordinator/durability/last_sources.rs` and `handover.rs`.

**Tests.** In `crates/sim/tests/scripts/notice.rs`, each of these fails without its fix: `the_last_hosts_wait_for_a_coordinator_that_dies_as_they_leave`, `the_last_hosts_wait_for_a_successor_that_is_cut_off_from_them`,
`a_new_leader_keeps_the_last_hosts_for_a_successor_that_is_late` and `a_host_does_not_wait_to_hand_over_to_its_own_dead_predecessor`.

The testers' three scenarios were run again on real processes, once each, and lost nothing.

**A failed attempt.** The announcement was first sent with the leader's chores, every 50 ms. The members of a small job had left before that.

**Cost.** The last hosts stay for up to 40 s if the coordinator or the successor never returns. A host that is leaving when a term begins stays for 13 s if a witness is missing and it was told of no copy. No message or format has changed.

**What is not covered.** The hosts wait for 40 s after the last byte or the last word of a leader, and no longer.

**Review.** An independent tester reran the takeover with a late successor and the loss of the coordinator on real processes, and both held ([details](../readings/testers-handover.md)). The other two fixes were only read.
