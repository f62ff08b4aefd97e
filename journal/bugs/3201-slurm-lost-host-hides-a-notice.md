# A lost host keeps the Slurm script from requeueing

Status: fixed.

**Found by** an independent review of the operator's tools.

**How it showed.** With scripts in place of Slurm's commands, one of two hosts was killed, and the other later left on a notice. The script exited with 137, and did not requeue the unfinished job.

**Cause.** `srun` gives the highest code. deploy/slurm/train.sbatch allows for that only after the warning of the time limit.

**Fix.** A small shell stays above each host, passes notices on, and leaves a mark in the shared directory if the host has left on one. The script requeues if it finds that mark.

**An attempt that failed.** The hosts exited with 250 after a notice, which is higher than any signal's code. The scenario passed, but the real `srun` of Slurm 22.05 still gave 137.

**Test.** Scenario 3201 in tests/attacks. tests/deploy/test_slurm.py does the same on a real Slurm.

**Cost.** One more shell for each host, and an empty file in the shared directory after a notice.
