# 206: Without members, `status` vouched for a store that was gone

Status: fixed.

**How it showed.** A job's hosts were all preempted, and its store was then deleted, or its objects were cut to no bytes.
`survives` went on saying that the store has every committed step. An independent review of `17b4704` found it.

**Cause.** A listing that failed was repeated for ever and changed nothing, the sizes in a listing were dropped, and a job without
members reads no object.

**Fix.** `stored` is false, and `survives` says `AT RISK`, while the listing has failed for a second or the store has been silent
for 10 s. An object that is listed as shorter than its pieces counts as lost. Bytes that change in an object of the right size are
still found only by reading, which begins with the next member.

The first version also took a symbolic link for a short object, which
`tests/test_copies.py::test_an_object_whose_reads_end_in_errors_is_reported_and_replaced` caught. Only the size of a regular file
counts now.

**Test.** `status_does_not_vouch_for_a_store_that_cannot_be_listed` and `an_object_that_is_cut_short_is_noticed_without_members`
in `crates/sim/tests/scripts/lost_store.rs`, which fail without the fix. Scenario 206 passes.

**Cost.** None.

**Review.** An independent review read the fix, and checked that a listing which fails changes what `status` says and holds no commit back.
