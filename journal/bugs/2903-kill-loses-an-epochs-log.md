# A kill at an epoch's end lost that epoch's log

Status: fixed.

- **Found by** [the differential test](../differential.md).
- **How it showed.** Two workers train under Lightning, and log a value with `on_epoch=True`. The writer is killed in `on_train_epoch_end`. The job finished with the right weights, but metrics.csv had no row for that epoch.
- **Cause.** A survivor kept its logs for a change of writer only if the step's end had an evaluation. So a kill in any other hook after a step lost them, under the Trainer too.
- **Fix.** After each log between two steps, the members ask whether the writer has made it. If it has not, they keep the log, and the next writer makes it.
- **Test.** tests/test_differential.py, and `test_a_survivor_logs_the_step_that_the_lost_writer_did_not` in tests/test_trainers_together.py.
- **Cost.** Each log takes a round trip to the leader. A writer that is killed between a log and its answer leaves that row twice, as a restart does.
