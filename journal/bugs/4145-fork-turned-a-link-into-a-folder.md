# A fork's subfolder turned a link into a folder

Status: fixed.

- **Found by** an independent review of the newest fixes to the trainers.
- **How it showed.** A Trainer's callback keeps a link `latest` to the newest checkpoint. In a fork in the old folder, it failed at every first save with `IsADirectoryError`.
- **Cause.** The fix of 3702 made an empty folder for whatever `is_dir`.
- **Fix.** A link to a folder inside `output_dir` stays a link if the subfolder has its target, and is otherwise left out. A link to a folder elsewhere still becomes an empty folder, since the fork would write over the old job's files through it.
- **Cost.** None.
- **Test.** Scenario 4145 in tests/attacks, and tests/test_trainer_forks.py.
