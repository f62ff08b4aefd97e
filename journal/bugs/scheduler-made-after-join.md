# A scheduler that was made after `join` was not saved, and got no error

**Status:** fixed.

**How it showed.** An independent tester of the clients found it. `on_apply` made a scheduler for a second phase, or the program made a `ReduceLROnPlateau` inside the `with` block. After a restart the rate went another way, without an error.

**Cause.** [The search for unsaved schedulers](505-scheduler-not-saved.md) ran only in `join`.

**Fix.** The constructors of PyTorch's schedulers are wrapped while the job is open. Once one has run, the search runs again before the next loop or after the step. The worker is not restarted after that error.

**Tests.** `test_a_scheduler_that_is_made_after_join_is_refused` and `test_a_scheduler_that_is_made_between_join_and_the_loop_is_refused` in `tests/test_torch_programs.py` fail without the fix.

**Cost.** Each step in which a scheduler is made is followed by a search of the process's objects. If `on_apply` makes it, the error comes after that step, which is still right. As at `join`, one that a part of `extra_state` holds is taken to be saved by that part.
