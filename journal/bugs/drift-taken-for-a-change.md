# A sole survivor can't tell a drift from a change by its loop

**Status:** fixed. The last section has the present rule, and the rest is its history.

**How it showed.** Two mistakes, each of which needs the loss of every member that has hashed some part of a result.
Who found them was not recorded.
- Among four members, one element goes wrong in one's `apply`, and the other three are killed. The survivor got the `UsageError` for a state that was changed outside `apply`, and the
  job waited for `instep run --mended`, although the program was sound. That breaks D24. Two survivors that had drifted alike got the error too.
- A lone survivor was therefore made to load the state again. But if the loops had changed that part, it then trained on without the change, which is a wrong model ([303](303-503-loop-changes-the-state.md)).

**Cause.** A survivor that has hashed only its share right after `apply` doesn't know whether the rest was already wrong then. `Audit::find_unseen_change` guessed from the number of veterans.

**Fix.** It no longer guesses. Among up to seven members, or with a state of up to 32 MiB, each member also hashes the whole result before its loop gets it. It then knows which of the two has
happened. A survivor without such a hash says so, and gets the error, since an error is better than a wrong model.

**What is left.** With eight or more members and a larger state, survivors that have all drifted alike, in the very step in which the hashers of that part are lost, get the error. No wrong step is
committed, and `instep run --mended` goes on from the saved state. A whole hash by every member would close this too, but would take 2 s in every step at 15.8 GB, in place of 46 ms.
That fix is possible, and is not applied, since every large job would pay it to be spared a rare and needless error.

**Why nothing cheaper can do.** Take a byte that the survivor has not read between `apply` and its loop. In A, its `apply` wrote a wrong value there. In B, `apply` was right, and the loop wrote that same value. The others
hashed the right result and died before they ended the next step. The survivor's memory and every hash are the same in both, but A needs a reload, and in B a reload drops the user's change in silence.
Any byte may be that byte, so every member would have to read all of them. Loading the state and watching the loop again tells nothing, since a loop may make its change only once.
Write-protecting the pages would avoid the reading, but it misses what a device writes, makes system calls into the state fail, and can't tell a change from a state that was borrowed and put back. It was not built.
Of the two possible mistakes, the error is the one that leaves the model right.

**Test.** `test_a_change_outside_the_share_of_the_only_survivor_is_an_error_too` and `test_a_change_is_an_error_although_no_survivor_has_hashed_the_whole_result` in `tests/test_changed_state.py`,
and the case of two survivors in `tests/test_lone_drift.py`, fail without the fix. The case of eight members in that file is expected to fail.

**Cost.** Four to seven members each hash the whole state once more in every step: 2 s at 15.8 GB, by arithmetic. In all, that is no more than three members pay. Larger jobs pay 4 ms at most.
A member's hashes have one more field.

**Review.** An independent review read when the whole result is hashed and compared, also after a change of shares and for a snapshot, and found nothing. It ran no script of its own.

**Can it end in a wrong model?** The mistake in the title can't: the error comes before the next step is agreed, and no snapshot takes that state. We then scripted the reverse, a drift and a real change in one step,
and [that did drop the change](change-hidden-by-a-drift.md). It is fixed. No fix is left for the needless error but a whole hash by every member, which was measured at 7% of the main job and 6% of medium.toml.

**Since then.** For a while, a job with twelve or more hosts hashed no small state whole, and what is left applied to it at any size. Now [one member of each host does](../audit-off-the-path.md), so hosts of one worker are as they were.
On twelve or more hosts of several workers, a small state can still get the needless error. That takes a drift in the very step in which every other host is lost, and the member that hashed for the last host must be lost too, or be the one that has drifted.
A whole hash by every member would close that, at 7% of the main job. `a_drifted_sole_survivor_that_has_relied_on_anothers_hash_gets_no_error` in `uncovered_results.rs` is expected to fail.

## Every member hashes every result
The fix that had been declined for its cost is now applied: `Replica::commit` hashes all of each result, in every job. The wait for the others' hashes, the hash that one member took for its host, and the excuse for a member that hashed in the others' place are gone.

**Cost.** It was not measured again. The earlier figures were 7% of the main job, 6% of medium.toml, and by arithmetic 2 s a step at 15.8 GB. Jobs of up to seven members pay nothing more.

**Test.** The case of eight members in `tests/test_lone_drift.py`, and `a_drifted_sole_survivor_that_was_the_last_on_its_host_to_apply_gets_no_error`. Both were expected failures.
