# L11: A step that an absent host has refused is committed

Status: limit. It is open. No fix keeps the documented recoveries. One was built and run, and it stops the job at an ordinary preemption.

**How it showed.** With a store, all hosts vote for a step. One follows a leader on a copy of the ledger, which fences the store and refuses the step. The store loses that fence, and the
first leader commits the step in its place. While the refusing host is away, the other workers get the step. The job stops with two histories when that host returns.
An independent review of `17b4704` took this from the documented limits of the promises, and counted it as a bug.

**Cause.** The first leader sees just what it would if that host had died after voting, and then the step must be committed (see "Two live leaders, and a lost fence" in `journal/shared-store.md`).

**Why no fix is possible.** The two leaders can't reach each other, and each sees exactly what it would in a case from which the job must go on by itself.

| who | what looks the same |
| --- | --- |
| The first leader, which finds the next record's number free. | A host has died after voting. The step must be committed without it. |
| The second, whose fence the store has confirmed. | The first leader and its hosts are lost. It can't learn whether they had agreed the step or given it up, and must go on without them. |

Whichever way the second decides, the first may have decided the other way, as [the options](../shared-store.md#two-live-leaders-and-a-lost-fence) show. Putting the fence twice, or reading it back, only makes the store lose more, or lose it later.

**Attempts.** A step was committed only while every host of the last record was heard. With that rule in the coordinator, the step above was not committed.
But neither was any step after one host of three was lost at the moment of a commit: the job stood still for the script's two minutes, and only an operator could have ended the wait.
A fleet that loses a machine every 10 to 15 s would meet that within minutes. The bug needs a second ledger and a store that loses an object that it has synced.

**Test.** `a_step_that_an_absent_host_has_refused_is_given_to_no_worker` in `crates/sim/tests/scripts/refusals.rs`, which is expected to fail.
`a_step_is_committed_although_a_host_that_voted_for_it_is_lost` in `limits.rs` fails with the rule.

**Cost.** None.
