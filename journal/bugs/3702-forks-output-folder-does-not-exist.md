# A fork's output folder does not exist

Status: fixed.

- **Found by** an independent review of the newest fixes to the trainers.
- **How it showed.** A callback of the Trainer appends each log to a file in `args.output_dir`, which the Trainer makes when it is built. The job is forked at step 5, and the same script runs the fork. There is no fault. Every start of the fork fails with `FileNotFoundError` at its first log. 0.2.0 ran it to the end.
- **Cause.** Since the fix of 3502, `TrainerRun.read_notes` in transformers/_run.py points `args.output_dir` at the subfolder `_fork-*`, which nothing makes before the first checkpoint.
- **Fix.** The subfolder is made before any callback runs, on every host. An empty one passed the scenario, but a callback may also expect a folder or a file that the script has put into `output_dir`. So `make_subfolder` gives it copies of the small files there, and two levels of empty folders. Links would have let a callback write over the old job's files. Lightning was not affected, since a fork's logger makes its own folder.
- **Cost.** Files of up to 32 MiB are copied once, so a log in the subfolder begins with the old job's lines. A callback that reads weights, or a larger, hidden or nested file, must note its path before `train`.
- **Test.** Scenario 3702 in tests/attacks, and tests/test_trainer_forks.py.
