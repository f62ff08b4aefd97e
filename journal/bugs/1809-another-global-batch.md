# A trainer that resumed with another `global_batch` ended too early or too late

Status: fixed.

- **Found by** an independent review of the data loaders.
- **How it showed.** With twice the size, `fit` returned after 1.5 of 3 epochs. With half, it trained 3.75.
- **Cause.** Items follow the job's positions, and epochs the step's number times the present size, which was not saved.
- **Fix.** The notes have the size, and a worker with another gets `StateMismatch` before it calls any hook.
- **Test.** Scenario 1809 in tests/attacks.
- **Cost.** The size can't be changed. A job of 0.2.0 has not saved it, and takes that of its first run under this version.
- **Other options.** Counting epochs by position would keep their number, but a schedule, `max_steps` and every interval are in steps.
