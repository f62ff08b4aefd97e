# A slow lookup keeps the bucket out of reach

Status: fixed.

**Found by** an independent review of stores and clouds.

**How it showed.** When lookups took 5 s, no new connection to the bucket was made.

**Cause.** The client's limit of 5 s on connecting covered the lookup, and each try began a new one.

**Fix.** A bucket's connections use `instep_net::look_up`, whose lookups outlive a try and fall back on the last addresses. Connecting has no limit of its own any more.

**Cost.** None.

**Test.** Scenario 1707 in tests/attacks.
