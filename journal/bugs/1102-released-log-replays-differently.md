# The new check of averaged gradients broke the replay of a released log

Status: fixed.

- **Found by** a reading of the fix for scenario 1102, before its release.
- **How it showed.** A log of 0.2.0 with a step that 0.2.0 had left in the state, and that the new check undoes, replayed to other hashes.
- **Cause.** Whether a step is undone is part of its result, and the log did not say by which rule its members had decided.
- **Fix.** Each agreed step names its `UndoRule`. One that names none is judged as 0.2.0 judged it.
- **Cost.** The old rule stays in the worker. A state that 0.2.0 has spoilt opens as it was saved, with its NaN.
- **Test.** Scenario 2001, and the job `spoilt` in `tests/test_released_jobs.py`, which 2a8d7e20 saved.
