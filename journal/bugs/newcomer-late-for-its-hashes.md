# A healthy newcomer was removed for the time that it hashes a large state

Status: fixed.

**How it showed.** In the simulator, with 15.8 GB of state and steps of 0.4 s, a newcomer that took 4 s longer than the others was removed as late at its first
admission. That is what its two hashes of the whole state take at 8 GB/s. So every join would have cost aborted steps, until the doubled limit was long enough.
An independent review found it.

**Cause.** The limits for lateness counted only typical steps, in which a veteran hashes a small share.

**Fix.** A member whose duty is the whole state, as a newcomer or in a dispute, gets the time for two such hashes at 2 GB/s on top of each limit. That time is no lag
either, by the rule for stragglers.

**Test.** `a_newcomer_is_not_late_for_hashing_a_large_state` and `nor_is_it_a_straggler_for_that_if_it_has_been_late_before` in `crates/sim/tests/scripts/lateness.rs`,
which fail without the fix. The simulator's hashes take no time, so the scripts add it. No real job of that size was run.

**Cost.** A newcomer that hangs while its process lives holds the job up for about one second more for each GB of state. Silence is found as soon as before. The
others still wait for a healthy newcomer's hashes.
