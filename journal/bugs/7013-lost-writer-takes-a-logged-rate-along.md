# A lost writer took a logged rate along

Status: fixed.

- **Found by** an independent review of suspected losses.
- **How it showed.** Under Lightning, a kill of the writer in `on_train_batch_end` lost that step's row of `LearningRateMonitor`.
- **Cause.** That callback calls the loggers itself. Its row waited in memory for the next `self.log`, and a new writer repeated only what had gone through that.
- **Fix.** The loggers' own `log_metrics` is watched too. The writer saves after each call, so a row from a step is written before the step is agreed. A new writer repeats the calls of a validation or an epoch's last hooks that the old one had not finished. The first fix confirmed each call, which stalled the job for 5 s if the writer made none (7604).
- **Test.** Scenario 7013 in tests/attacks, and tests/test_trainer_restarts.py.
- **Cost.** Each such call appends to the file at once. With a logger, each epoch's end and each validation takes one more round trip to the leader.
