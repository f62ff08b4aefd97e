# A host was removed when its delegate was lost just after its own link had healed

Status: fixed. No step was lost.

**How it showed.** [An independent test](../runs/tested-delegates-and-early-release.md) cut a host off from the leader while it had a delegate, healed the cut, and then killed the delegate. The host was removed as silent.

**Cause.** The direct link was idle but for one message every 10 s, which was meant to keep firewalls from forgetting it. If that message met the cut, TCP backed off, and after the cut the host's answer to `Close`
waited behind it for up to as long again.

**Fix.** The message is gone. The socket has TCP's own keepalive, every 30 s, which leaves no backoff. Weighed and not built: acknowledging that message, and dialling again without an answer. That adds a rule, and a new link costs the open attempt.

**Test.** The simulator's cuts had no backoff, so scripts now have `run_dropping_packets`. `a_host_outlives_its_delegate_just_after_its_link_to_the_leader_has_healed` fails without the fix.
On real processes with dropped packets, three cuts of 17 s, each followed by a kill of the delegate, removed the healthy host once without the fix, and never with it.

**Cost.** A proxy that closes idle connections, whatever their keepalive, would close this one. A host whose link is still cut when its delegate is lost has no way to the leader, and is removed.
