# K33: Workers load the state again without need, after a takeover

Status: fixed. Neither case lost a committed step or gave a wrong answer.

**How it showed.** Sweeps of the simulator found the seeds below.

**A step that a rival had agreed was given up although hosts held it.** These were the seeds 161039549, 161216475 and 181264987 on `17b4704`. A leader on a second ledger agrees a step, while the first leader writes the
closing record of `instep store`. The next leader on the first ledger goes on from that record, since it is of a later generation. Its lineage lacked the rival's fence, so the rival's step was on another history.

The new fence now continues the rival's lineage, if that builds on the record's term and has kept every step of the record and of the ledger (`Recovery::successors_lineage`).
If both ledgers have agreed steps of their own, the rival's are still given up, since only one of the two can be kept.

**A worker that hung reloaded although it had applied nothing that was given up.** These were the seeds 123759360 and 161115717. Its host sent it the next steps while it hung, and a new leader gave those up.
A worker that is removed in the middle of a step is now sent no further step until it says that it is back (`host/workers/feeding.rs`). A spare that hangs still applies the steps that it was sent, like any other spare.

The sixth seed, 129146849, was [an error of the oracle](k31-k34-k37-seeds-that-were-not-traced.md).

**Test.** Both scripts in `crates/sim/tests/scripts/needless_reloads.rs` fail without their fix.

**Cost.** A removed worker gets its first step one local round trip later.

**Review.** An independent review read both fixes, and found no fault. A removed worker can't be left without steps, since every verdict that holds them back also makes it report its position when it next asks for one.
The rival's lineage is taken only if it has every step of the record and of the ledger. The review wrote no script for them, and both were in [its sweeps](../sweeps.md#on-8ef3f401).
