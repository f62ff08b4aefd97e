# A restart undoes a thaw between two loops, if the program skips finished epochs

**Status:** open. No fix can suit every program, and there was no time to try one that refuses.

**How it showed.** An independent tester of the clients found it. A program froze a layer in step 3, and thawed it between its first two loops. It began its epochs at `job.applied // N`, and was restarted at that boundary.
The layer stayed frozen for the rest of the run, without an error.

**Cause.** A change of `requires_grad` before a process's first loop counts as made before step 1, so the job's later change in step 3 wins.

**Test.** `test_a_program_that_skips_finished_epochs_may_thaw_before_its_first_loop` in `tests/test_torch_programs.py` is expected to fail.

**Why no rule suits every program.** Take one that calls `requires_grad_(True)` just after `join`, freezes in step 3, and has one loop, which is run to step 10 and later to step 20.
In the first run its call changes nothing, and can't be seen. In the second, the adapter sees a thaw before a first loop at step 10, just as in the program above. That one must stay frozen, and the other must be thawed.
An error for such a conflict would refuse the sound one, and every program that freezes after `join` and thaws in a later step.

Make such a change in a step or in `on_apply`, or run every epoch's loop, since a finished one yields no steps.
