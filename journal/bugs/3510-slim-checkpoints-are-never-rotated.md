# Slim checkpoints are never rotated

Status: fixed.

- **Found by** an independent review of the changes to the trainers.
- **How it showed.** The Trainer has `save_total_limit=2`, and a callback deletes all but the weights from each checkpoint, to save room. There is no fault. No checkpoint is ever deleted, so a long job fills its disk. 0.2.0 and the stock Trainer keep two.
- **Cause.** `save_checkpoint` in transformers/_checkpoints.py, since the fix of 3108, rotates only the folders that have a trainer_state.json.
- **Fix.** Every `checkpoint-*` folder is rotated. Its time is that of its trainer_state.json or its weights. A folder with neither counts as older than those of the later steps up to the present one, since [a paused writer's callback may have made it again](3108-woken-writer-calls-on-save.md).
- **Cost.** If a callback removes both, such a folder may be deleted before an earlier experiment's checkpoint of a step that the job has just passed.
- **Test.** Scenario 3510 in tests/attacks.
