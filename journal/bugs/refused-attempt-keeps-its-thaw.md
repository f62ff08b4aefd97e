# A step that was done again thawed a second layer

Status: fixed. Every attempt begins with the job's flags, and one that does not repeat an earlier attempt's change is refused
(`test_a_thaw_that_is_remembered_or_drawn_is_refused_when_its_step_is_done_again`).
The rest of this entry is the history from before [the state was closed](../torch-closed-state.md). Its code and some of its tests are gone.

**How it showed.** An independent tester of the clients found it. In every fifth step a loop thawed the last layer that was still frozen. A worker was killed in such a step, so it was refused and done again.
The loop then thawed two layers, and that became the job's state without an error.

**Cause.** The flags that a refused attempt had changed were left as they were.

**Fix.** If the next attempt ends with other flags than the refused one, it is given up, and all further attempts at that step begin with the job's flags.
Putting them back at once would lose the change of a loop that remembers having made it.

**Test.** `test_a_step_that_is_done_again_thaws_no_further_layer` in `tests/test_torch_programs.py` fails without the fix. Its case `ThawingOnlyOnce` is the loop that remembers.

**Review.** An independent review found that this lost the thaw of a loop that remembers it, if another flag differs between the attempts. A change that the first two attempts had and the third lacks is now put back for a fourth.
`test_a_step_that_is_done_again_from_the_jobs_flags_keeps_a_thaw_that_the_loop_remembers` fails without that.

**Left.** A loop that draws at random which frozen layer to thaw may still thaw two without an error, as on a5b0a7f4. Its attempts end with the layers A, then A and B, and after the reset C, so A is put back for a fourth that draws another.
A loop that remembers thawing A and draws its other flags can show the same three, and needs A put back. Keeping the first attempt's flags and dropping the other gradients would suit some of both, but there was no time to try that.
`test_a_step_that_is_done_again_thaws_only_one_layer_that_it_draws` is expected to fail. A draw that is seeded with the step's number is right.

**Cost.** Such a step is done again, at most twice for each worker. A loop that calls `abort`, or leaves the step, must undo its own change of the flags.
