# After a store was given up, a step was committed on top of a log that no disk had

Status: fixed.

**How it showed.** The simulator's seed 7169 had a lost step. The store was emptied at step 6, and the operator left it for none. A learner that could not get step 5 saved its state of step 4, and step 7 was then committed. Only two workers' memory could give it back.

**Cause.** With a store, the hosts that a record names have only cached a segment, if that. So what was saved before an operator's decision counts as having no copy. But that was asked only of the snapshot, and a new snapshot of an earlier step left old segments in use.

**Fix.** The oldest segment after the snapshot is asked about too (`CommitRecord::has_inherited_pieces`). Steps then wait for a snapshot of the newest state.

**Test.** `no_step_is_committed_on_a_log_that_may_have_been_only_in_a_store_that_is_given_up`, and that seed in the sweep of `make test`.

**What is left.** In that run, the workers that had the only state waited up to 3 s for the stranded learner before they were admitted and could save it.
A sweep of 3,000 seeds with `--faults StoreBack,AcceptLoss,DiskLoss,KillMachine,KillWorker,StoreDamage` had one other failure, seed 1998, which is [fixed since](host-held-for-a-hopeless-handover.md#the-same-with-a-disk-that-is-here).
