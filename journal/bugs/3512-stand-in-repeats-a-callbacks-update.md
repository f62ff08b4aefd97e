# Stand in repeats a callback's update

Status: fixed.

- **Found by** an independent review of the changes to the trainers.
- **How it showed.** Two workers train under Lightning. A callback keeps a moving average of the weights in `on_train_batch_end`, where the module logs a value with `on_epoch=True`. The worker that is not the writer is killed just after step 3. The writer's average moves twice after that step. Nothing warns.
- **Cause.** `FitRun._end_lost_batches` in lightning/_run.py has the writer call the hook of all callbacks once more for each lost worker. Only the logs are wanted, but the changes to the callbacks' state stay too.
- **Fix.** The change that made another member call the hook is undone. Nothing can take back all that a hook does, since it may change any tensor in place, and a wrong average is worse than a missing term of a log.
- **Cost.** What that hook logs lacks a worker that is lost just then, as under 0.2.0.
- **Test.** Scenario 3512 in tests/attacks.
