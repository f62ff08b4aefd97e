# 707: A full store had no room for the next fence

Status: fixed.

**How it showed.** Two blackouts each left an unfinished snapshot, and those filled a bucket to its last byte. The next leader
could not put its fence, deleted nothing, and never said that the store was full. It was among this journal's open findings or documented limits, and an independent review of `17b4704` reproduced it.

**Cause.** Unfinished snapshots may be deleted only after the fence has kept the last leader out. They are also kept while one of
that leader's hosts is away, since it may have a record that the store has lost. Nothing said so, and nothing ended that wait.

**Fix.** A running leader keeps eight fillers in the store's folder `reserve`, each as large as a commit record. A starting leader
deletes one whenever its fence is refused as full, also with an empty ledger. `status` says that the store is full for as long as
the fence is refused, and says when absent hosts keep objects from being deleted. `instep recover --accept-data-loss` gives those
hosts up. If eight terms in a row begin without room to put a filler back, the job waits for room, and says so.

**Test.** `crates/sim/tests/scripts/full_store.rs`, whose scripts fail without the fix. Scenario 707 passes.

**Cost.** A new folder in the store, with 512 KiB as a rule, and eight times the size of a commit record if that is more.

**Review.** An independent review read the fix, and found that `instep recover` said only "Nothing is lost" where `--accept-data-loss` would delete what was kept for
absent hosts. Both reports now say so (`a_dry_run_says_that_unfinished_objects_would_be_deleted`). It found no fault in the fillers.
