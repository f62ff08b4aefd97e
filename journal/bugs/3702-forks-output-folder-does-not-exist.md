# A fork's output folder does not exist

- **Found by** an independent review of the newest fixes to the trainers.
- **How it showed.** A callback of the Trainer appends each log to a file in `args.output_dir`, which the Trainer makes when it is built. The job is forked at step 5, and the same script runs the fork. There is no fault. Every start of the fork fails with `FileNotFoundError` at its first log. 0.2.0 ran it to the end.
- **Cause.** Since the fix of 3502, `TrainerRun.read_notes` in transformers/_run.py points `args.output_dir` at the subfolder `_fork-*`, which nothing makes before the first checkpoint.
- **Fix.** It is open.
- **Test.** Scenario 3702 in tests/attacks.
