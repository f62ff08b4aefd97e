# Joiner misses a hook's update

- **Found by** an independent review of the changes to the trainers.
- **How it showed.** Two workers train under Lightning. `on_train_batch_end` updates a moving average in a buffer, which the loss uses. The worker that is not the writer is killed after step 3, and is started again. The joiner computes step 4 with the old average, which is then mixed into the job's. The job finishes with other weights, and nothing warns.
- **Cause.** `FitRun.end_step` in lightning/_run.py calls that hook only on workers that had a batch of the step, and the state that a joiner loads is from before the hook.
- **Fix.** It is open.
- **Test.** Scenario 3507 in tests/attacks.
