# Without a store, a new snapshot waits for a holder that has lost power

Status: fixed. It is a wait that is kept on purpose.

**Found by** an independent review of the tests. Commit 3de029d9 had put a kill in the place of a loss of power in one script, whose original then missed its limit of 2 s by 0.4 s.

**Cause.** The copy that the script is about still arrives within 60 ms. But the new snapshot then has two copies, and the old one three. `awaited_holder` waits for a silent holder of the old one, which may only be paused, before the old one is released.

**Fix.** None is wanted. A pause and a loss of power look the same, and committing at once would let silence alone lower the number of copies, which was the cause of scenario 1252.

**Test.** In `crates/sim/tests/scripts/sweep_findings.rs`, the original script is back as an expected failure. Another has the loss of power too, and limits the copy itself to 0.5 s.
