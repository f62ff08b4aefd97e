# A sole survivor can't tell a drift from a change by its loop

Status: fixed.

**How it showed.** Two mistakes, each of which needs the loss of every member that has hashed some part of a result.
Who found them was not recorded.
- Among four members, one element goes wrong in one's `apply`, and the other three are killed. The survivor got the `UsageError` for a state that was changed outside `apply`, and the
  job waited for `instep run --mended`, although the program was sound. That breaks D24. Two survivors that had drifted alike got the error too.
- A lone survivor was therefore made to load the state again. But if the loops had changed that part, it then trained on without the change, which is a wrong model ([303](303-503-loop-changes-the-state.md)).

**Cause.** A survivor that has hashed only its share right after `apply` doesn't know whether the rest was already wrong then. `Audit::find_unseen_change` guessed from the number of veterans.

**Fix.** In every job, each member hashes all of each result before its loop gets it (`Replica::commit` in crates/protocol/src/worker/replica.rs). A survivor then knows which of the two has happened.
Where it can, it [write-protects the result](../watching-the-state.md), and takes that hash only when it is needed or the loop is about to write.

**Earlier fixes, which are gone.** Both avoided the cost of that hash, and gave a survivor without it the error, since an error is better than a wrong model.

| who hashed the whole result | who still got the needless error |
| --- | --- |
| Each member, among up to seven or with a state of up to 32 MiB | Survivors of eight or more members with a larger state, if they had all drifted alike |
| The same, but on twelve or more hosts only [one member of each host](../audit-off-the-path.md) | Also those with a small state, if the member that hashed for the last host was lost or had drifted |

**Why nothing cheaper can do.** Take a byte that the survivor has not read between `apply` and its loop. In A, its `apply` wrote a wrong value there. In B, `apply` was right, and the loop wrote that same value. The others
hashed the right result and died before they ended the next step. The survivor's memory and every hash are the same in both, but A needs a reload, and in B a reload drops the user's change in silence.
Any byte may be that byte, so every member would have to read all of them. Loading the state and watching the loop again tells nothing, since a loop may make its change only once.
Write protection puts the reading off, but only in host memory, and only with the right to hold up the kernel's writes.

**Test.** `test_a_change_outside_the_share_of_the_only_survivor_is_an_error_too` and `test_a_change_is_an_error_although_no_survivor_has_hashed_the_whole_result` in `tests/test_changed_state.py`,
and the case of two survivors in `tests/test_lone_drift.py`, fail without any of these fixes. The case of eight members in that file, and
`a_drifted_sole_survivor_that_was_the_last_on_its_host_to_apply_gets_no_error` in `uncovered_results.rs`, were expected failures under the earlier ones.

**Cost.** It was measured at 7% of the main job and 6% of medium.toml, and [a later comparison](../runs/cost-of-the-fixes.md#with-a-whole-hash-by-every-member) includes it.
At 15.8 GB it takes 2 s a step by arithmetic, where a share takes 46 ms. A member's hashes have one more field.

**Review.** An independent review of the first of the earlier fixes read when the whole result is hashed and compared, also after a change of shares and for a snapshot, and found nothing. It ran no script of its own.

**Could it end in a wrong model?** The mistake in the title could not: the error came before the next step was agreed, and no snapshot took that state. We then scripted the reverse, a drift and a real change in one step,
and [that did drop the change](change-hidden-by-a-drift.md).
