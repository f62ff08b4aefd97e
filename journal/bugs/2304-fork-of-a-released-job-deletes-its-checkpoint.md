# A fork of a job of 0.2.0 deleted that job's checkpoint

Status: fixed.

- **Found by** an independent review of the trainers.
- **How it showed.** A Lightning job of 0.2.0 logs into `first`, where the default callback also keeps its checkpoint. It is stopped in its second epoch. This version forks it, and runs the fork with a logger in `second`. The fork writes its checkpoints into `first`, and deletes the old job's only one.
- **Cause.** `Run.is_new_fork` in _trainers/run.py compares the job's id with the one in the notes. 0.2.0 wrote none, so the fork counts as the same job, and takes its `dirpath` and its best checkpoint.
- **Fix.** Only a job whose id is in the notes goes on in the folders that Lightning chose. Any other takes a new version of each logger, and deletes no checkpoint that it has inherited in a default folder. Comparing the folders would not do, since a fork often runs the same script. A fork's epochs don't reliably tell it from a resumed job either.
- **Test.** Scenario 2304 in tests/attacks.
- **Cost.** A job of 0.2.0 that is upgraded also moves on to a new `version_N` once, as stock Lightning does at a resume. It still knows its best checkpoints. To avoid that, the leader would have to tell workers the job's origin.
- **Since then,** [the leader says whether a job is a fork](3710-fork-of-a-released-jobs-last-step.md), so an upgraded job that is none no longer pays that cost.
