# A stall of etcd beside a waiting leader lifts a stop

Status: fixed.

- **Found by** an independent review of the newest fixes to the core and the commands.
- **How it showed.** If etcd stalls for 3 s when a waiting leader's pulse is due, in a new standby's first 26 s, that standby takes over and lifts the stop.
- **Cause.** The pulse comes every 8.5 s, and the standby waits for only 10.55 s.
- **Fix.** [Only a command lifts a stop](../stop-and-resume.md), so the slow pulse and the wait are gone.
- **Test.** Scenario 4203 in tests/attacks. It must hit a moment, so CI does not run it.
