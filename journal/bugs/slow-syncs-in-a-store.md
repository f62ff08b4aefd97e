# A store whose syncs take 5.5 s committed nothing

Status: fixed.

**How it showed.** Each sync in a store's directory was made to take 5.5 s. The job committed no further step in 150 s, and said "no answer in 10 s".
An independent review of `17b4704` found it.

**Cause.** A commit record takes two syncs, of the file and of its directory, and showed no progress between them. It was given up after 10 s, and that limit grows only for requests that have been seen to move.

**Fix.** Creating a record reports progress before and after the first sync, as a put does.

**Test.** `creating_a_record_is_seen_to_move` in `crates/storage/src/store/directory.rs`, which fails without the fix. The same job, run by hand, now commits a step about every 45 s.

**Cost.** On a share that hangs, the limit for creating a record grows as that for a put does.

**Review.** An independent review read the change, and found no fault. It ran no slow store.
