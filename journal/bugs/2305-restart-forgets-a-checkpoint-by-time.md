# A restart forgot a checkpoint that was saved by time

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** Lightning saves with `ModelCheckpoint(train_time_interval=...)`, which falls due after steps 3 and 6 of 8. The worker is killed in step 7, and is started again. The job has forgotten the second checkpoint, whose save deleted the first. It finishes with a `best_model_path` that does not exist.
- **Cause.** The callback's state after a step is saved only with the next. `Checkpoints` in lightning/_checkpoints.py reads the stamps only once the callback has decided to save, and the new process's clock says that no save is due.
- **Fix.** A stamp also says whether the callback kept the file as a top or as the last checkpoint. A process that repeats a step's end then repeats each such save of that step, whether or not it is still due.
- **Test.** Scenario 2305 in tests/attacks.
- **Cost.** After a restart or a join, each checkpoint callback's folder is listed once more.
