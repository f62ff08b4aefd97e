# A move waits without end for a store that keeps no put of a kept slice

Status: fixed.

**Found by** a reading of the fix of [2503](2503-truncated-kept-step-passes-a-move.md).

**How it showed.** If the new store truncated every put of a kept slice, `instep store` waited for "the hosts" until its timeout, and named no fault.

**Cause.** Only a slice that no host could supply ended the wait. Each confirmed put counted as progress.

**Fix.** After three puts of one slice that no listing has shown whole, the command fails, and says that the store is at fault. The hosts go on trying, and a repeated command counts anew.

**Cost.** None.

**Test.** `a_move_fails_for_as_long_as_the_store_keeps_no_put_of_a_kept_slice` in `crates/sim/tests/scripts/kept_steps.rs`.
