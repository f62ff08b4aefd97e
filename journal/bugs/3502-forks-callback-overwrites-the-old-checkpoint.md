# A fork's callback overwrites the old checkpoint

Status: fixed.

- **Found by** an independent review of the changes to the trainers.
- **How it showed.** A callback of the Trainer adds weights to each checkpoint in `on_save`. It finds the folder as the library's own callbacks do, from `args.output_dir` and the step. The job is forked at step 5, and the same script runs the fork. The fork's callback overwrites that file in the old job's checkpoint-8, and the fork's own lacks it. Nothing warns. At a step that the old job has not saved, the callback fails, since the folder is missing.
- **Cause.** `Trainer._get_output_dir` in transformers/_trainer.py moves the checkpoints to `_fork-*`, but the callbacks still get the old `args.output_dir`.
- **Fix.** During such a fork's `train`, `args.output_dir` itself is the subfolder. So callbacks and overridden methods see the folder that has the checkpoints. It is put back when `train` returns.
- **Cost.** Whatever else is written by that name in training, such as TensorBoard's logs, goes to the subfolder too. A callback with a path of its own still writes there.
- **Test.** Scenario 3502 in tests/attacks.
