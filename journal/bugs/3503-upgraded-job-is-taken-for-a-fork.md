# Upgraded job is taken for a fork

Status: fixed.

- **Found by** an independent review of the changes to the trainers.
- **How it showed.** A Trainer's job of 0.2.0 is stopped, and this version goes on with it. Its folder also has checkpoint-500 of an earlier experiment. A callback adds a file to each checkpoint. The job was never forked, but its checkpoints now go to `_fork-*`, where nothing looks for them. The callback fails, since its folder is missing, and that ends the job.
- **Cause.** `Run._find_author` in _trainers/run.py takes a job of 0.2.0 for a fork if any checkpoint in its folder is of a later step. It does so under Lightning too.
- **Fix.** Under the Trainer, a later checkpoint shows no fork if its trainer_state.json has other losses than the job logged for the same steps, or is not of a later step. A job that still counts as a fork no longer fails, since [its callbacks get the subfolder](3502-forks-callback-overwrites-the-old-checkpoint.md). The files' times would tell more cases apart. But a copy of the folder changes them, and a fork would then overwrite checkpoints.
- **Cost.** An upgraded job still counts as a fork under Lightning, or if no logged loss tells the earlier experiment from it. Its checkpoints then have other paths, and none is lost.
- **Test.** Scenario 3503 in tests/attacks.
- **Since then,** [the leader says whether a job is a fork](3710-fork-of-a-released-jobs-last-step.md), so an upgraded job that is none no longer pays that cost.
