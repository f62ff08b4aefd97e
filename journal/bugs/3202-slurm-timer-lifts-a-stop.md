# The Slurm script's timer lifts a stop

Status: fixed.

**Found by** an independent review of the operator's tools.

**How it showed.** With scripts in place of Slurm's commands, a job was stopped, and still evaluated 90 s after the warning of the time limit. The script requeued it.

**Cause.** The fix of 2802 looks at `stopped` only after `srun` has ended. `start_timer` in deploy/slurm/train.sbatch requeues without looking.

**Fix.** The timer asks first. Slurm's own requeue after a preemption lifted a stop too (3290, found while fixing this). So the script looks for a stop every 2 s and leaves a mark, and a requeued script that finds the mark exits.

**Cost.** One `instep status` every 2 s.

**What is left.** A stop lasts only while a coordinator runs, as the manual says. So a requeue within about 2 s of the stop still lifts it.

**Test.** Scenarios 3202 and 3290 in tests/attacks.
