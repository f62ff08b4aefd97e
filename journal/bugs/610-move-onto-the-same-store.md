# 610: A move to the same store under another name was reported as done

Status: fixed.

**How it showed.** `instep store` was given a symbolic link to the job's own store, and exited with 0. Deleting the old place then
deleted the only store. An independent review of `17b4704` found it.

**Cause.** Any store whose newest record was an earlier one of the job passed for a store that the job had left. The listing of a
running job's own store is often a little behind.

**Fix.** Leaving a store begins a generation. So a store counts as left only if its newest record is of an earlier generation, or
is an earlier closing record.

**Test.** `a_move_to_a_store_with_records_of_the_present_generation_is_refused` in `crates/sim/tests/scripts/lost_store.rs`, which
fails without the fix. Scenario 610 passes.

**Cost.** A copy of the present store that was made by hand is refused as a target too, since its records are the same.

**Review.** An independent review read the rule against another name for the store right after a loss, and against a store that was given up, and found no fault.

A second review ran 96 moves on real processes, between two directories, a bucket and no store, with kills of the command, the leader and the hosts. No step was lost.
It found that [a URL without the job's options](move-that-drops-the-options.md) was reported as done.
