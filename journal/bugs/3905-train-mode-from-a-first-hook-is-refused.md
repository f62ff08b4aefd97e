# A mode that Lightning's `on_train_start` sets is refused

Status: open.

- **Found by** an independent review of the trainers.
- **How it showed.** A module has a backbone in `eval()`, and calls `train()` on it in `on_train_start`. The job exits with 3 in step 2, although every process runs that hook. The same call in `on_fit_start` works.
- **Cause.** `Run.begin` calls the first hooks inside the first step, after `Leftovers.begin_loop` has noted the first values.
- **Fix.** It is open, and none has been tried.
- **Test.** Scenario 3905 in tests/attacks, which is expected to fail.
