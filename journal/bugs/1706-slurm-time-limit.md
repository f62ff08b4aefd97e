# Slurm's time limit ends the run

Status: fixed.

**Found by** an independent review of stores and clouds.

**How it showed.** When a host outlasted the warning, the job ended in the state TIMEOUT.

**Cause.** The script requeued itself only after `srun` had ended, and Slurm does not requeue at the time limit.

**Fix.** The warning starts a timer, which requeues the job after 90 of its 120 s. The fix was not run on a real Slurm.

**Cost.** A host that is still there then has only Slurm's `KillWait` left.

**Test.** Scenario 1706 in tests/attacks.
