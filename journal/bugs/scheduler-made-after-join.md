# A scheduler that was made after `join` was not saved, and got no error

Status: fixed. A scheduler that `on_apply` stores outside the state is refused like any other change. The sound program passes its name in `local=`
(`test_on_apply_may_replace_its_scheduler_in_every_call`).
The rest of this entry is the history from before [the state was closed](../torch-closed-state.md). Its code and some of its tests are gone.

**How it showed.** An independent tester of the clients found it. `on_apply` made a scheduler for a second phase, or the program made a `ReduceLROnPlateau` inside the `with` block. After a restart the rate went another way, without an error.

**Cause.** [The search for unsaved schedulers](505-scheduler-not-saved.md) ran only in `join`.

**Fix.** The constructors of PyTorch's schedulers are wrapped while the job is open. Once one has run, the search runs again before the next loop or after the step. The worker is not restarted after that error.

**Tests.** `test_a_scheduler_that_is_made_after_join_is_refused` and `test_a_scheduler_that_is_made_between_join_and_the_loop_is_refused` in `tests/test_torch_programs.py` fail without the fix.

**Cost.** Each step in which a scheduler is made is followed by a search of the process's objects. If `on_apply` makes it, the error comes after that step, which is still right. As at `join`, one that a part of `extra_state` holds is taken to be saved by that part.

**Left.** An independent review found that an `on_apply` that makes a new scheduler in every call, and keeps it in a variable, is refused. It has no state to lose, and was right on a5b0a7f4.
`test_on_apply_may_replace_its_scheduler_in_every_call` is expected to fail. A scheduler in a local variable is accepted, which the test before it shows.
Only the next call shows whether a scheduler is replaced or used again. If the error waited for that call, a scheduler that is made in a loop's last step would be lost in a restart there, without an error. That is the old bug, and the worse one, so the fix was kept.
