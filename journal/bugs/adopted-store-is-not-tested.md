# A store that a job adopted was not tested for conditional puts

Status: fixed.

**How it showed.** By reading, and then in the simulator. A coordinator with an empty ledger goes on with whatever job its store
holds. That store may be a copy on a server that ignores `If-None-Match`, where a fence keeps no earlier leader out.
An independent review of `17b4704` found it.

**Cause.** Only `instep init` and `instep store` tested the store.

**Fix.** A leader whose ledger has no job tests the store before it puts its fence, and says why it waits if the store is
unsuitable. It does so only once it has read a record of the job there, so it creates no folder in place of a share that is not
mounted. A server that is exchanged behind an unchanged URL, under a ledger that stays, is not tested again; that ledger keeps
earlier leaders out too.

**Test.** `a_store_that_the_ledger_does_not_know_is_tested_before_it_is_fenced` in `crates/sim/tests/scripts/lost_store.rs`, which
fails without the fix.

**Cost.** Two puts and one more listing when a job starts with an empty ledger.

**Review.** An independent review ran it on real processes. A job with an empty ledger waited, and said why, behind a proxy that accepted the second
conditional put. On a share that was full to its last byte, the test's own put did not keep the job from resuming.
