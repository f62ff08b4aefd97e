# A restart forgot what `on_step_begin` had asked for

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** A callback set `should_evaluate` and `should_save` in `on_step_begin`, and the worker was killed in that evaluation. After the restart the step had neither.
- **Cause.** A restart repeats only a step's end, and `control` was not saved.
- **Fix.** The flags that the writer's hooks leave set are a part of the step's notes. A process that has not taken the step follows them. The two hooks of the optimizer run after the step is agreed, so their flags can't be a part of it, and the manual says to set those in `on_step_end`.
- **Test.** Scenario 6814 in tests/attacks, and tests/test_trainer_restarts.py.
- **Cost.** A few bytes in each step's notes.
