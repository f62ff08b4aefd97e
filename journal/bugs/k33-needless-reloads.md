# K33: Workers load the state again without need, after a takeover

**Status:** open. Neither case loses a committed step or gives a wrong answer. No fix was tried.

**A step that a rival has agreed is given up although hosts hold it.** These were the seeds 161039549, 161216475 and 181264987 on `17b4704`. A leader on a second ledger agrees a step, while the first leader writes the
closing record of `instep store`. The next leader on the first ledger goes on from that record, since it is of a later generation. Its lineage lacks the rival's fence, so the rival's step is on another history.
The workers that have applied it reload. To keep it, a fence would have to continue two lineages. The same happens if the store has lost records, so that the first leader's next record lands above the rival's fence.

**A worker that hangs reloads although it has applied nothing that was given up.** These were the seeds 123759360 and 161115717. Its host sends it the next steps while it hangs, and a new leader gives those up.
The host can't know that they are still unread, and has it load the state. It is no member by then, so nobody waits for it. A host could send nothing to a worker that was removed in the middle of a step,
but it tells a learner that has stalled by the steps that it leaves unread. This case also follows any other takeover that gives steps up.

The sixth seed, 129146849, was [an error of the oracle](k31-k34-k37-seeds-that-were-not-traced.md).

**Test.** Both scripts in `crates/sim/tests/scripts/needless_reloads.rs` are expected to fail.

**Cost.** None.
