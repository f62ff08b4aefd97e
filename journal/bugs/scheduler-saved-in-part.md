# A scheduler whose wrapper saved only a part of it was resumed wrongly

Status: fixed.

**How it showed.** An independent tester of the clients found it. timm's `PlateauLRScheduler` was in `extra_state`. It holds a `ReduceLROnPlateau`, and saves its `best` and `last_epoch` but not `num_bad_epochs`.
A resumed job lowered its rate at another step, without an error. After a kill, the committed steps could not be replayed.

**Cause.** [An inner scheduler is saved](505-scheduler-not-saved.md) only if no part of the state has it already, and that was judged by `last_epoch` alone.

**Fix.** The counters of a plateau and of warm restarts must show in the state too. Otherwise the inner scheduler is saved as well.

**Test.** `test_a_scheduler_is_saved_if_its_wrapper_saves_only_a_part_of_it` in `tests/test_torch_programs.py` fails without the fix.

**Cost.** The state of such a program has one more part, so a job that it began before this fix gets `StateMismatch`. Saving every inner scheduler would have done that to sound jobs too.
