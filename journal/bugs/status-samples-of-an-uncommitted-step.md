# `instep status` gave the samples of a step that was not yet committed

Status: fixed.

**How it showed.** The check of the promises, which an independent review wrote, saw step 0 with 12 samples, in 2 runs of 333.

**Cause.** Without a store, the ledger has a commit record before that is committed. If the committed step was not in that
record's log, being step 0 or covered by a new snapshot, `status` fell back on the record's own last step.

**Fix.** A commit record carries the samples of the last step that it knows to be committed, and `status` uses those. So standbys
are right too.

**Test.** `crates/sim/tests/scripts/status_samples.rs`, which fails without the fix.

**Cost.** The format of a commit record has one more field.

**Review.** An independent review compared the samples with the committed step in about 1,600 answers, of jobs that use `advance`, with a store and
without, through a restart of the coordinator and a blackout. All agreed.
