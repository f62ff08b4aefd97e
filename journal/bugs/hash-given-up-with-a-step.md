# A step that was given up took the only hash of the last result along

Status: fixed. What is left is the price of [checking a lone replay](l16-result-of-the-last-step.md).

**How it showed.** The check of the promises needed a fourth excuse for D7. All members of a step were lost, its successor was given up, and a lone sound worker replayed the step twice.

**Cause.** If the log is saved sooner than `apply` ends, the record that commits a step lacks the hash of its result. The next step has that hash. A fence that gave the next step up dropped it.

**Fix.** The new term keeps the hash (`JobState::inherited_hash`), and its next commit record saves it. Our first try also kept that of step 0. A job that went back to its beginning then refused every new initial state for ever, which an existing script showed.

**What is left.** If no hash of the result has reached anything that survives, a lone worker still replays twice. Either the members died before they reported, or the ledger was lost with all hosts.
A sound replay and a wrong one then look the same, as for a sole survivor, so D7 yields to D16.

**Test.** `a_lone_successor_replays_once_if_the_members_had_agreed_on_a_further_step` in `crates/sim/tests/scripts/needless_reloads.rs`, which fails without the fix.
