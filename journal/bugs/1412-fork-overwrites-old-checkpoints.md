# A Lightning fork overwrote the old job's checkpoints

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** A fork with a new `dirpath` wrote over best.ckpt and last.ckpt in the old one.
- **Cause.** The job's `dirpath` always replaced the program's.
- **Fix.** It replaces only one that Lightning has chosen. The notes name their job, so a fork knows that it is one. It takes a new version of each logger, and resumes its callbacks as stock Lightning does.
- **Test.** Scenario 1412 in tests/attacks, and tests/test_trainers_together.py.
- **Cost.** Notes of 0.2.0 name no job, so a fork of such a step is taken for a restart. It uses a new `dirpath`, but keeps the logger's version.
- **Other options.** Stock Lightning forgets the best checkpoint when `dirpath` changes. A script that names its folder by the time would then forget it at every restart, so the same job keeps it.
