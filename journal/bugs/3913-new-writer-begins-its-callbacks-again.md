# A new writer began its callbacks again

- **Found by** an independent review of the trainers.
- **How it showed.** After the writer was killed, a Trainer's callback on the survivor lost its history.
- **Cause.** `begin_writing` repeats `on_train_begin` for each callback that is no `ExportableState`, since that is where reporters open their outputs.
- **Fix.** An attribute that both calls set up alike can't depend on the rank, so it gets its value back. Floats and arrays count as alike, and so do the Trainer's counters, so that a start time and a first step stay with the count that they belong to.
- **The opposite mistake.** The integrations for W&B, MLflow and others note on any rank that they are set up, so the second call started no run. Their flag is now cleared first. This was seen with a mock of MLflow's client.
- **Other options.** Without a second call, the new writer has no outputs. Restoring every attribute that training has changed would keep a tracker that was made not to write.
- **Cost.** None is known.
- **What is left.** State is still reset if it is outside the callback's attributes, in an object that depends on the rank or is a library's, or in a tensor or object that the hook resets in place. One such case has an expected failure.
- **Test.** Scenario 3913 in tests/attacks, and tests/test_trainer_new_writer.py.
