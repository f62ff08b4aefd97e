# Hosts lingered for a damaged store once for each leader

Status: fixed.

**How it showed.** Seed 3002806 of `--always kept` exited late, and no longer failed by the time it was listed. An aimed sweep, `--always ending --faults UnreadableObject,PausedRestore,SecondLedger`, had the same symptom in 1022001355 and 1022001826.

**Cause.** A host that is released from a damaged store stays for 10 s, in case the store is found whole. The leader counted those from the goodbye, and a starting leader hears none.
Hosts that had waited 10 s for a takeover waited another 10 s, of which the last 6 came after the repair had failed. `status` still said that they were putting the object back.

**Fix.** Once an object gives errors although it was put back, the leader dismisses the hosts, and each counts the 10 s by its own clock.

**Rejected.** Exiting at once would turn errors that last for 4 to 10 s into exit code 1. Recording goodbyes during recovery would let a new leader send hosts away before it has committed the end.

**Test.** `hosts_that_have_waited_for_a_new_leader_do_not_linger_again_for_an_unreadable_object`, which fails without the fix.
