# A store that is given up leaves lost kept steps listed

Status: fixed.

**Found by** an independent review of the operator's tools and the upgrade.

**How it showed.** After `instep store --none --accept-data-loss`, 11 of 20 kept steps were on no disk. The command named none as left behind, and status listed all without a warning.

**Cause.** `KeptCopies` (durability/kept/copies.rs) trusts the recorded replicas, which the hosts have trimmed, when recovery and not the leader leaves the store.

It was open when this page was written, and its scenario now guards the fix.

**Test.** Scenario 2205 in tests/attacks.
