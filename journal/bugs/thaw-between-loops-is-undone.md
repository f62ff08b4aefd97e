# A restart undid a thaw between two loops, if the program skips finished epochs

**Status:** fixed if a member lives on. If all restart, most such programs are refused. No fix can suit every program.

**How it showed.** An independent tester of the clients found it. A program froze a layer in step 3, and thawed it between its first two loops. It began its epochs at `job.applied // N`, and was restarted at that boundary.
The layer stayed frozen, without an error. An independent review then showed that [another fix](joiner-freezes-again.md) had widened this: in a program that freezes in every other epoch, one worker's restart was enough.

**Cause.** A change of `requires_grad` before a process's first loop counted as made before step 1, so the job's later change won.

**Fix.** The job now records whether its last step has ended a loop, and the flags with which its first loop began. At a loop's end, the table in `torch/_freezing.py` decides whether such a change is new.
A worker that can't tell waits for the flags of the other members in its first step. If they have made the change, it aborts the attempt and follows them. If no member can tell, that may be an error, which comes before the step is agreed.

**Tests.** In `tests/test_torch_programs.py`, `test_a_thaw_that_may_be_a_line_of_the_setup_is_refused` fails without the fix, and so do the three tests that use `train_alternating`.

**Cost.** The tensor `torch/used` has one more column, and the state has the new record once a flag has changed. Older logs are replayed as before, and a flag that an older version has changed keeps the old rule.
Two rare programs are worse off if all their workers restart at a loop's end, and both set a flag once, after `join` and after reading `job.applied`.
They are refused: one that reverses it between later loops, and one whose call changes nothing in a new job.

**Failed attempt.** Taking every change after that read for new let the first program resume, but an independent review showed that it made the last one wrong.
So the first is refused too, and `test_a_program_that_skips_finished_epochs_may_thaw_before_its_first_loop` is expected to fail.

**Left.** A change that repeats the one before the first loop looks the same as that one run again, so no rule suits both. The third case of `test_a_resumed_program_has_the_last_change_between_loops` is refused, and is expected to fail.
If all workers restart there, a change can still be undone in silence if it repeats the first and reverses one in a step, or if the program keeps its epoch elsewhere than in `job.applied`. After a loop that ends by `break`, one restart is enough.
An error for all of these would refuse every program that freezes after `join` and thaws later. Running every epoch's loop avoids all this, since a finished one yields no steps.
