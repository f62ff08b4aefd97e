# A loop's change after the last step got into the last snapshot

Status: fixed.

**How it showed.** In a script that we wrote to reach `Proof::tie_with`. Twelve members are cut off and removed just as the last step is agreed. They apply it, and their loops change one block of the state.
That block's hashers are lost, after one of them has reported. The others return, and their changed state became the snapshot of that step. The log was right.

**Cause.** One report confirms no hash, so only `tie_with` compares a snapshot with it. That rule looked at the veterans alone, and a member that has been removed is none.

**Fix.** It looks at every worker that has computed the step. If a further step is coming, the snapshot waits for it, since that step gives the error for a change. Otherwise those workers replay the step.

**Test.** `nor_does_it_if_the_survivors_were_removed_meanwhile` in `crates/sim/tests/scripts/uncovered_results.rs` fails without the fix, and without the rule.

**Cost.** One more look at each member's hashes while a snapshot of the newest step has no confirmed hash.
