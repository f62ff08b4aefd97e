# A duration in a hand-written optimizer was hashed

**Status:** partly fixed. A value that differs in every run and is no float from the `time` module is still hashed: one
from `time_ns`, `datetime` or an accelerator's events, or one that has passed through a string, NumPy or a tensor.

**How it showed.** An optimizer kept the duration of its last step in an attribute. A lone worker was killed, and every
later run ended with "this worker's state has drifted from the job's 3 times".

**Cause.** The adapter saves such an optimizer's attributes, and all that is saved is hashed. A replay measures another
duration.

**Fix.** While such an optimizer steps, the clocks of the `time` module return a subclass of float to that thread, and
arithmetic passes the class on (`torch/_clocks.py`). The state holds a placeholder for each such number. That can't hide
a wrong model, since a step that depends on a clock changes the hashes of the weights. Leaving out every float would have
lost real state, such as a running product of decay rates. Saving attributes without hashing them would close the rest,
but a snapshot is put together from several workers' bytes, which must agree.

**Test.** `tests/test_torch_resumed_state.py::test_the_log_of_an_optimizer_that_keeps_durations_can_be_replayed`. Its case
`Timed` fails without the fix. `TimedInIntegers` shows what is left, and is expected to fail.

**Cost.** After a load, such a number is this worker's own last one, or else 1. PyTorch's own optimizers are not affected.
