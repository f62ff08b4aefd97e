# A duration in a hand-written optimizer was hashed

**Status:** partly fixed. A time is still hashed if it has lost its mark: by passing through a string, an array, a tensor or a
function such as `int`, or as an integer that a float is multiplied by. So is a number that is computed from `datetime` or an
accelerator's events. Two members that hash it then disagree, but a lone worker notices nothing until its log can't be replayed.

**How it showed.** An optimizer kept the duration of its last step in an attribute. A lone worker was killed, and every
later run ended with "this worker's state has drifted from the job's 3 times".

**Cause.** The adapter saves such an optimizer's attributes, and all that is saved is hashed. A replay measures another
duration.

**Fix.** While such an optimizer steps, the clocks of the `time` module return a subclass of float or int to that thread
(`torch/_clocks.py`). Arithmetic passes the class on, with a formula for what the result would be if no time passed, such
as "the clock plus 60". The state holds the formula. A hook gives the program's own `state_dict` plain numbers.

**Test.** `tests/test_torch_resumed_state.py::test_the_log_of_an_optimizer_that_keeps_durations_can_be_replayed`, and
`tests/test_torch_clocks.py`. The case `TimedInAnArray` shows what is left, and is expected to fail.

**Cost.** After a load, a reading is the present one and a duration is a millisecond, so an optimizer's limit on its own
time begins again. A duration that a subclass adds to its `state_dict` after PyTorch's hooks have run keeps its class, and
`weights_only=True` refuses a checkpoint with it. PyTorch's own optimizers are not affected.

**What was ruled out,** by reading:
- Leaving out every float loses real state, such as a running product of decay rates.
- Saving attributes without hashing them would leave the clocks alone. But several workers copy each slice of a snapshot, and
  their bytes must be equal (`Copied::Differently`), as must the sizes of their states. Those bytes would also be the only ones
  that no hash proves.
- Sending the attributes with the next step fails for a snapshot of the last step, which has no next one.
- Clocks that show a logged time would cover arrays and strings too. But measured durations would be false, and the time
  since a reading in a global variable would differ between workers, which is harmless today.

**Review.** An independent review found that the first fix had made new bugs. Every such number came back as 1, so an
optimizer that stops after a day, by its start, a deadline or a countdown, stopped at the first load, in silence. A
duration in a group or in the optimizer's own `state_dict` ended the job with an error. A class that took `time.time` as
an attribute during a step could never call it. A start in milliseconds later turned out to come back as a duration.

A second review ran optimizers that write times to a file or a progress bar, or compile their step, and those held. A logger of the program's own that kept
dates as strings stopped the job, and is now left alone ([508](508-optimizer-saved-in-part.md)). It made no attempt at times in arrays and strings. What is left to try
there is to refuse such a step at once, by running the optimizer's first steps twice and comparing the states.
