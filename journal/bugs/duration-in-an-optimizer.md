# A duration in a hand-written optimizer was hashed

**Status:** partly fixed. A value that differs in every run and is no float from the `time` module is still hashed: one
from `time_ns`, `datetime` or an accelerator's events, or one that has passed through a string, NumPy or a tensor. So
is a deadline or a countdown.

**How it showed.** An optimizer kept the duration of its last step in an attribute. A lone worker was killed, and every
later run ended with "this worker's state has drifted from the job's 3 times".

**Cause.** The adapter saves such an optimizer's attributes, and all that is saved is hashed. A replay measures another
duration.

**Fix.** While such an optimizer steps, the clocks of the `time` module return a subclass of float to that thread, and
arithmetic passes the class on (`torch/_clocks.py`). The state holds a placeholder for each such number. After a load the
optimizer goes on as if its earlier steps had taken no time. Leaving out every float would have
lost real state, such as a running product of decay rates. Saving attributes without hashing them would close the rest,
but a snapshot is put together from several workers' bytes, which must agree.

**Test.** `tests/test_torch_resumed_state.py::test_the_log_of_an_optimizer_that_keeps_durations_can_be_replayed`. Its case
`Timed` fails without the fix. `TimedInIntegers` and `TimedWithADeadline` show what is left, and are expected to fail.

**Cost.** After a load, a reading is the present one and a duration is a millisecond, so an optimizer's limit on its own
time begins again. A checkpoint that the program itself pickles with such a number in it can't be loaded with
`weights_only=True`; that test is expected to fail. PyTorch's own optimizers are not affected.

**Review.** An independent review found that the first fix had made new bugs. Every such number came back as 1, so an
optimizer that stops after a day, by its start, a deadline or a countdown, stopped at the first load, in silence. A
duration in a group or in the optimizer's own `state_dict` ended the job with an error. A class that took `time.time` as
an attribute during a step could never call it. `tests/test_torch_clocks.py` fails without the repairs. Another thread,
an exception in the step and a step under `torch.compile` held.
