# `survives` ignores the quorum

Status: fixed.

**Found by** an independent check of the clients' record.

**How it showed.** Without a store, `status` promised a job of two, three or four hosts one lost disk more than it goes on after.

**Cause.** It counted the copies, and not the hosts that a leader must hear after a blackout.

**Fix.** It takes the smaller of the two.

**Test.** Scenario 3801 in tests/attacks.

**Cost.** None.
