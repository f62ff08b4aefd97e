**Review.** An independent review found that the error was missing if the epoch came from a scheduler's counter. It now also comes if the program has not read `job.applied`, and the job's last change was outside the loops.
`test_an_ambiguous_change_is_refused_also_if_the_epoch_comes_from_a_counter` fails without that.

**Cost.** The tensor `torch/used` has one more column, and the state has the new record once a flag has changed. Older logs are replayed as before, and a flag that an older version has changed keeps the old rule.
These programs skip finished epochs, and **were right on a5b0a7f4** if all workers restarted between two loops. Each has an expected failure.

| program | now |
| --- | --- |
| It trains a layer in odd epochs only. | refused |
| After reading `job.applied` it sets a flag as it was at `join`, and a step reverses that. | refused |
| Like the first, but it counts its own epochs, and first reads `job.applied` between the change and the loop. | wrong in silence |
| Like the first, but its loops end by `break`. One worker's restart is enough. | wrong in silence |

The last two look like a program that freezes after `join` and thaws between two loops. That is the commoner one, and on a5b0a7f4 any restart of one worker made it wrong in silence, so the fix was kept. An error would refuse it too.

**Failed attempt.** Taking every change after that read for new let the program at the top resume, but an independent review showed that it made the table's second one wrong.
So both are refused, and `test_a_program_that_skips_finished_epochs_may_thaw_before_its_first_loop` is expected to fail.

**Left.** As on a5b0a7f4, a change that reverses one in a step is lost in silence if all workers restart there, and it repeats the program's first change or follows no read of `job.applied`.
A program that counts its own epochs, freezes after `join` and thaws between two loops was wrong then, and is now refused after such a restart. Running every epoch's loop avoids all this, since a finished one yields no steps.
