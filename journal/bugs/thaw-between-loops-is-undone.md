# A restart undid a thaw between two loops, if the program skips finished epochs

Status: fixed. A change between two loops belongs to the step after the first loop's `until`, and is refused if the process can't know that step (`tests/test_torch_freezing_fuzz.py`).
The rest of this entry is the history from before [the state was closed](../torch-closed-state.md). Its code and some of its tests are gone.

**How it showed.** An independent tester of the clients found it. A program froze a layer in step 3, and thawed it between its first two loops. It began its epochs at `job.applied // N`, and was restarted at that boundary.
The layer stayed frozen, without an error. An independent review then showed that [another fix](joiner-freezes-again.md) had widened this: in a program that freezes in every other epoch, one worker's restart was enough.

**Cause.** A change of `requires_grad` before a process's first loop counted as made before step 1, so the job's later change won.

**Fix.** The job now records whether its last step has ended a loop, and the flags with which its first loop began. At a loop's end, the table in `torch/_state/freezing.py` decides whether such a change is new.
A worker that can't tell waits for the flags of the other members in its first step. If they have made the change, it aborts the attempt and follows them. If no member can tell, that may be an error, which comes before the step is agreed.

**Tests.** In `tests/test_torch_programs.py`, `test_a_thaw_that_may_be_a_line_of_the_setup_is_refused` fails without the fix, and so do the three tests that use `train_alternating`.

**Review.** An independent review found that the error was missing if the epoch came from a scheduler's counter. It now also comes if the program has not read `job.applied`, and the job's last change was outside the loops.
`test_an_ambiguous_change_is_refused_also_if_the_epoch_comes_from_a_counter` fails without that.
A GAN that thaws everything before each epoch was refused, although its next step thaws the layer itself. Such a step now goes ahead, as on a5b0a7f4, which `test_a_change_before_the_first_loop_is_not_refused_if_the_next_step_makes_it_too` shows.
A step that toggles the flag looks the same, and is then as wrong as it was on a5b0a7f4.

**Cost.** The tensor `torch/used` has one more column, and the state has the new record once a flag has changed. Older logs are replayed as before, and a flag that an older version has changed keeps the old rule.
These programs skip finished epochs, and **were right on a5b0a7f4** if all workers restarted between two loops. Each has an expected failure.

| program | now |
| --- | --- |
| It trains a layer in odd epochs only. | refused |
| After reading `job.applied` it sets a flag as it was at `join`, and a step reverses that, and the next step doesn't set it again. | refused |
| Like the first, but it counts its own epochs, and first reads `job.applied` between the change and the loop. | wrong in silence |
| Like the first, but its loops end by `break`. One worker's restart is enough. | wrong in silence |

The last two look like a program that freezes after `join` and thaws between two loops. That is the commoner one, and on a5b0a7f4 any restart of one worker made it wrong in silence, so the fix was kept. An error would refuse it too.

**Failed attempt.** Taking every change after that read for new let the program at the top resume, but an independent review showed that it made the table's second one wrong.
So both are refused, and `test_a_program_that_skips_finished_epochs_may_thaw_before_its_first_loop` is expected to fail.

**Left.** As on a5b0a7f4, a change that reverses one in a step is lost in silence if all workers restart there, and it repeats the program's first change or follows no read of `job.applied`.
A program that counts its own epochs, freezes after `join` and thaws between two loops was wrong then, and is now refused after such a restart.
Also as on a5b0a7f4, a line after `join` that repeats a flag undoes a later change between two loops, in silence and after any restart of one worker: `test_a_line_of_the_setup_does_not_undo_a_change_between_loops` is expected to fail.
Ignoring such a line was tried, but it lost the thaw of a program that freezes in odd epochs and ends its loops by `break`. A change after a loop is lost if all workers restart there and skip that epoch.
Running every epoch's loop avoids all this, since a finished one yields no steps.
