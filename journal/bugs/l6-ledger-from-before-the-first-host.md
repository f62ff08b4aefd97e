# L6, K26: A ledger from before the first host begins the job again

**Status:** open.

**How it showed.** Without a store, the ledger is restored to just after `instep init`, while the hosts that have committed steps are away. A new host arrives, and step 1 is committed again.

**Cause.** Such a ledger names no host to ask, and is the same as that of a new job.

**Fix.** None yet. A rule that only a coordinator which has followed the job believes such a ledger was built, and closes the case. But a new job whose only coordinator restarts before the first host arrives then needs an operator.

**Test.** `a_ledger_from_before_the_first_host_does_not_begin_the_job_again` in `crates/sim/tests/scripts/limits.rs`, which is expected to fail.

**Cost.** None.
