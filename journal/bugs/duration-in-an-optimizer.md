# A duration in a hand-written optimizer was hashed

Status: fixed. A time must be named in `local=`, and one that the first step stores without that is refused (`tests/test_torch_clocks.py`). One that is first stored later has [its own entry](time-stored-after-the-first-step.md).
The rest of this entry is the history from before [the state was closed](../torch-closed-state.md). Its code and some of its tests are gone.

**How it showed.** An optimizer kept the duration of its last step in an attribute. A lone worker was killed, and every
later run ended with "this worker's state has drifted from the job's 3 times". An independent review of `17b4704` found it.

**Cause.** The adapter saves such an optimizer's attributes, and all that is saved is hashed. A replay measures another
duration.

**Fix.** While such an optimizer steps, the clocks of the `time` module return a subclass of float or int to that thread
(`torch/_clocks.py`). Arithmetic passes the class on, with a formula for what the result would be if no time passed, such
as "the clock plus 60". The state holds the formula. A hook gives the program's own `state_dict` plain numbers.

A time loses its mark in an array, a tensor, a string or `int`, and one from `datetime` has none. `_flows.py` finds the names of those in the source. If such a time
[steers nothing](optimizer-state-in-globals.md), the state has a one or an empty string in its place. If it may steer and is an attribute of the optimizer, the first step that stores it raises `UsageError`.
So does one that stores it in `state`, a group or a helper object, if its name is assigned nothing but such times.

**Test.** `tests/test_torch_resumed_state.py::test_the_log_of_an_optimizer_that_keeps_durations_can_be_replayed`, and
`tests/test_torch_clocks.py`. `TimedInAnArray`, and `ReportingTimes` and the last test in `tests/test_torch_outside_state.py`, fail without the second part.
So do `KeepingAStartInTheState` and `KeepingAStartInAHelper`. `KeepingAStartFromALibrary` there shows what is left, and is expected to fail.

**Cost.** After a load, a reading is the present one and a duration is a millisecond, so an optimizer's limit on its own
time begins again. A duration that a subclass adds to its `state_dict` after PyTorch's hooks have run keeps its class, and
`weights_only=True` refuses a checkpoint with it. Other numbers in one container with an unmarked time are blank after a load too. The error also comes if only a branch that is not taken reads the clock. PyTorch's own optimizers are not affected.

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
dates as strings stopped the job, and is now left alone ([508](508-optimizer-saved-in-part.md)).

**Attempts.** Running each of the first three steps twice and comparing the states refused a time in a string. It passed one in whole seconds, which both runs share, and
[harmed sound programs](optimizer-state-in-globals.md). It was not kept. No check can be complete: a step that stores a number from a library or a file looks the same whether that is a constant or a slow clock.
Refusing every name in `state` that is assigned a time anywhere refused `ReadingNoClock`, which is sound.
docs/pytorch.md says to keep a time that steers "as the float that the `time` module returns".

A review of the refusal in `state` and in helpers found sound optimizers refused. They took a step count from their own `now()`, formatted a date from their data, printed a time under a key that `{...}` or `setdefault` also uses,
or left the time out of their `state_dict`. Now only clocks that are called through `time`, `datetime` or `date` count there, a name that may be bound in another way doesn't, and an entry must be in the `state_dict`.
`AskingOthersForTheTime` and the two classes after it fail without that. Values are still told apart by name alone, so a key that only another module writes can be mistaken for a time of the same name.
That let three wrong programs pass again: one with `import datetime as dt`, one whose entry began as `{"start": None}`, and one that also used the key as a keyword in an unrelated call.
The first two are refused once more, with tests. The third, `KeepingAStartWhoseNameIsAKeyword`, is an expected failure, since `entry.update(start=1)` may bind the key.
It also [read the replaced test](../readings/times.md).

Another independent review found that a time passed if its name had first been given `None`, by an assignment or as a keyword. Such a job's log could not be replayed. `None` no longer counts as another use of the name,
and `KeepingAStartThatWasAssignedNone` and `KeepingAStartWhoseKeywordWasNone` fail without that. A time that is stored by `setdefault` still passes, so `KeepingAStartAsADefault` is expected to fail. There was no time to try a fix for that.

A later review found that a reported time [blanked another optimizer's counter](misread-optimizer-source.md) of the same name, and mended that.
