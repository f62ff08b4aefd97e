# A full store that was down for a few seconds was given up

Status: fixed. An independent review read the first fix, and found no store that is gone and could no longer be given up. It suspected that a leader that is
still starting, which counts the failures of its fence instead, kept the bug. A script confirmed that.

**How it showed.** In the simulator, during an independent review of [210](210-short-outage-gives-a-store-up.md). A job had no hosts, and its store had been full for 30 s. The store was then down for 4 s,
and `instep store URL --accept-data-loss` with an empty store came in the middle of that. The job went on from the beginning, although the old store had every step and answered again
before the new term began.

**Cause.** The refused writes supply the 10 s of failure, while reads need to fail for only a second for the store to count as unreadable (`do_only_writes_fail`). That verdict
is taken once for each command (`allow_giving_up_store`).

**Fix.** A store is not given up while a read of it has failed for less than those 10 s, by a running leader or a starting one.

**Test.** `a_full_store_that_is_away_for_some_seconds_is_not_given_up_for_an_empty_one` and `nor_is_it_by_a_leader_that_is_still_starting` in `crates/sim/tests/scripts/leaving_a_store.rs`, which fail without the fix.

**Cost.** Giving up a store that is really gone can take a few seconds longer.

**Review.** A further independent review tried whether a starting leader can still give up a full store that then goes for good. It can (`a_starting_leader_gives_up_a_full_store_that_then_goes_for_good`).
