# A restarted worker froze a layer again that the job had thawed

Status: fixed. Such a program is now refused when it resumes, until it runs the loop of every epoch (`test_a_resumed_program_has_the_last_change_between_loops`).
The rest of this entry is the history from before [the state was closed](../torch-closed-state.md). Its code and some of its tests are gone.

**How it showed.** An independent tester of the clients found it. A program froze its trunk just after `join`, skipped its finished epochs, and thawed the trunk before epoch 1.
A worker that was restarted after that ran the freeze but not the thaw. It submitted zeros for the trunk for the rest of the job, which diluted the gradient without an error.

**Cause.** The job dated every change outside the loops as step 0, so a joiner's own change won against it.

**Fix.** A change outside the loops that reverses an earlier one gets the step after which it was made.

**Test.** The first case of `test_a_resumed_program_has_the_last_change_between_loops` in `tests/test_torch_programs.py` fails without the fix. The second must keep working, which rules out dating every such change.

**Cost.** A program that skips finished epochs, and freezes, thaws and freezes again between its loops, now loses the third change if a worker is restarted exactly there. The test's third case shows that, and is expected to fail.
The adapter sees the same in the first case and the third, so no rule suits both ([thaw](thaw-between-loops-is-undone.md)). The fix was kept, since the old bug took only one worker's restart at any time.

**Review.** The date is hashed, and an independent review found that a step of a5b0a7f4 with such a change could not be replayed. Such a step now keeps the old date, and with it the old bug until that flag next changes.
`test_a_thaw_that_an_older_version_has_logged_keeps_its_date` fails without that.
