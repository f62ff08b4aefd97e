# A fork of a step of 0.2.0 overwrote and rotated the old job's checkpoints

Status: fixed.

- **Found by** a reading of [the fix for other forks](fork-in-the-old-jobs-folder.md).
- **How it showed.** A job of 0.2.0 is forked at its last step, and the fork runs in the same folder. The Trainer deleted the old job's only checkpoint, and Lightning wrote over best.ckpt and last.ckpt. A Lightning job that was only upgraded [was taken for a fork](3503-upgraded-job-is-taken-for-a-fork.md) beside an earlier experiment's later checkpoint.
- **Cause.** Notes of 0.2.0 name no job, so `Run._find_author` guessed: a job was a fork exactly if it found a checkpoint of a later step.
- **Fix.** The guess is gone. The commit record has a fork's origin, also under 0.2.0, and the leader now tells workers its step. A job without one is no fork, and goes on in its own folders. The Trainer also takes a checkpoint of the fork's own step for the old job's, if the notes don't name that job's folder.
- **Other options.** Never deleting what a job of 0.2.0 finds needs no new field, but would leave stale checkpoints in every upgraded job.
- **Cost.** The leader's reply to an evaluation has one more field. A fork that 0.2.0 has already run counts as a fork too, so its paths may change at the upgrade. A Trainer's fork of a step of 0.2.0 gets a needless subfolder if it saves that step in a folder of its own, and is restarted before its next.
- **What that left.** If that fork found no checkpoint in its folder, nothing said that the folder was the old job's. So a Trainer's fork now takes a subfolder whenever the notes name no folder, also at step 0. A fork that 0.2.0 has already run is no case of its own any more.
- **Test.** Scenario 3710 in tests/attacks, and tests/test_trainer_forks.py.
