# The Slurm script requeues a job that was stopped

Status: fixed.

**Found by** an independent review of the operator's tools, with scripts in place of Slurm's commands.

**How it showed.** One of two hosts left on a notice, and the job went on. After a later `instep stop`, the script ended the coordinator and called `scontrol requeue`, which lifts the stop.

**Cause.** `srun` gives the highest code of its tasks, so one early 75 hides the others' 0. The script doesn't look at `stopped` in the status.

**Fix.** The script ends with 0 and does not requeue if the status says that the job is stopped. A finished job is still requeued after a notice, since its program may have more to do.

**Test.** Scenario 2802 in tests/attacks.
