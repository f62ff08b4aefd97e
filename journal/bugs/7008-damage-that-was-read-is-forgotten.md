# Damage that a leader had read was forgotten if the ledger never had it

Status: fixed.

- **Found by** an independent review of suspected losses.
- **How it showed.** etcd stalled as the leader read a rotten slice, and the leader was killed 3 s later. The standby committed on and vouched for the store. After the loss of both hosts, all 107 steps were out of reach.
- **Cause.** Only [the ledger](damage-forgotten-at-a-takeover.md) carried a finding to the next leader.
- **Fix.** The leader also tells every host at once (`ToHost::Damaged`). A host repeats that to each new leader until it has seen it in the ledger. That leader treats those objects as damaged until it has read them, and so does it for kept steps.
- **Test.** Scenario 7008, and `the_hosts_tell_a_new_leader_of_damage_that_the_ledger_never_had` in crates/sim/tests/scripts/store_verification.rs.
- **Cost.** One message for each finding. The hosts keep it in memory, so a blackout of everything while the ledger stalls still forgets it.
