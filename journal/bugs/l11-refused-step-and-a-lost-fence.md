# L11: A step that an absent host has refused is committed

**Status:** open. A fix was built and run, and it stops the job at an ordinary preemption.

**How it showed.** With a store, all hosts vote for a step. One follows a leader on a copy of the ledger, which fences the store and refuses the step. The store loses that fence, and the
first leader commits the step in its place. While the refusing host is away, the other workers get the step. The job stops with two histories when that host returns.

**Cause.** The first leader sees just what it would if that host had died after voting, and then the step must be committed (see "Two live leaders, and a lost fence" in `journal/shared-store.md`).

**Fix.** None. The only safe rule is that a step is committed only while every host of the last record is heard. With that rule in the coordinator, the step above was not committed.
But neither was any step after one host of three was lost at the moment of a commit: the job stood still for the script's two minutes, and only an operator could have ended the wait.
A fleet that loses a machine every 10 to 15 s would meet that within minutes. The bug needs a second ledger and a store that loses an object that it has synced.

**Test.** `a_step_that_an_absent_host_has_refused_is_given_to_no_worker` in `crates/sim/tests/scripts/refusals.rs`, which is expected to fail.
`a_step_is_committed_although_a_host_that_voted_for_it_is_lost` in `limits.rs` fails with the rule.

**Cost.** None.
