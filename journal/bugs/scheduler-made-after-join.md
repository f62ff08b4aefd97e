# A scheduler that is made after `join` is not saved, and gets no error

**Status:** open. There was no time to try a fix.

**How it showed.** An independent tester of the clients found it. `on_apply` made a scheduler for a second phase, or the program made a `ReduceLROnPlateau` inside the `with` block. After a restart the rate went another way, without an error.

**Cause.** [The search for unsaved schedulers](505-scheduler-not-saved.md) runs only in `join`. It could run again when `on_apply` has changed a learning rate.

**Test.** `test_a_scheduler_that_is_made_after_join_is_refused` in `tests/test_torch_programs.py` is expected to fail.
