# A host with a notice waited for a read of the whole store

Status: fixed.

**Found by** an independent review of the coordinator.

**How it showed.** Between two loops, a spare's host was still there 40 s after its notice.

**Cause.** The end of any loop made the leader read the whole store for a departing host, and hold that host meanwhile.

**Fix.** No host with a notice is held for that read. If another loop may follow, a sound listing frees it: at once if a member stays, and otherwise after 10 s.

**Test.** Scenario 1207.

**Cost.** If every host has a notice at the very end, a store that takes over 10 s to read is not verified in full.
