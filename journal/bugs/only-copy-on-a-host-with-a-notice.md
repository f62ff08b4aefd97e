# An only copy stayed on a host that had had its notice

Status: fixed.

**How it showed.** Seed 1005037064 of `--always frozen-states`, on `b26c498e`. With `--copies 1`, a slice was for seconds only on a host whose members had left on a notice. A slow worker kept that host from saying goodbye.

**Cause.** Members replace a host's copies after its goodbye, and a handover ran only if no member could save a snapshot. So nothing moved between the notice and the goodbye. A hung worker could stretch that until the provider took the machine.
The members would then have saved a new snapshot, but a blackout at that moment lost the job.

**Options.**

| option | outcome |
| --- | --- |
| Treat the notice as the goodbye everywhere. | Not built. The host would stop being a replica host and a witness while its worker may still wait for a commit that needs it. |
| Hand over the last copies of any host with a notice. | Built first. It also starts while a member only finishes a long step, and took the place of the reserve in two scripts about a sole survivor. |
| The same, once the host has no member. | Chosen. A member that hangs is removed if others can go on, and those have the state meanwhile. |

**Fix.** A second after such a host is found to have a part that no staying host has, the usual handover begins (`is_last_copy_at_risk`). It needs no worker and releases nothing.

**Test.** `a_host_with_a_notice_hands_its_only_copies_over_although_a_worker_keeps_it_from_leaving` fails without the fix.

**Cost.** One more look at each host's notice in a round of the leader's chores. A host that leaves within a second causes no further copy.
