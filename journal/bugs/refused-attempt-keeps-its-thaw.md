# A step that was done again thawed a second layer

**Status:** fixed for an attempt that has reached `advance` or `commit`.

**How it showed.** An independent tester of the clients found it. In every fifth step a loop thawed the last layer that was still frozen. A worker was killed in such a step, so it was refused and done again.
The loop then thawed two layers, and that became the job's state without an error.

**Cause.** The flags that a refused attempt had changed were left as they were.

**Fix.** If the next attempt ends with other flags than the refused one, it is given up, and all further attempts at that step begin with the job's flags.
Putting them back at once would lose the change of a loop that remembers having made it.

**Test.** `test_a_step_that_is_done_again_thaws_no_further_layer` in `tests/test_torch_programs.py` fails without the fix. Its case `ThawingOnlyOnce` is the loop that remembers.

**Review.** An independent review found that this lost the thaw of a loop that remembers it, if another flag differs between the attempts. A change that the first two attempts had and the third lacks is now put back for a fourth.
`test_a_step_that_is_done_again_from_the_jobs_flags_keeps_a_thaw_that_the_loop_remembers` fails without that. A loop that draws at random which frozen layer to thaw may thus still thaw two, since it looks the same.

**Cost.** Such a step is done again, at most twice for each worker. A loop that calls `abort`, or leaves the step, must undo its own change of the flags.
