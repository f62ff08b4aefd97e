# A notice to every process crashed the loop

Status: fixed.

**How it showed.** Slurm sends SIGTERM to every process of a job. A `DataLoader`'s processes died of it, PyTorch raised an error in the worker, the step was aborted, and the host exited with 1.
Of the same kind: a pool's processes died too; a worker that was still starting counted as failed; SIGUSR1, SIGUSR2 and SIGHUP killed the host; a coordinator in the same allocation exited before its
hosts had left; and as pid 1, instep reaped no orphans and ignored SIGTERM wherever it had no handler.

**Cause.** Only `instep run` and a worker that had joined knew what a notice was.

**Fix.** See [schedulers.md](../schedulers.md). Two cases remain. A command that a worker runs, such as `curl`, still dies of SIGTERM to every process. So does a spawned process that is no loader, or whose main module does not import `instep.torch`.
A notice by SIGUSR1 spares them all.

**Test.** `tests/test_schedulers_signals.py`, and `tests/deploy/test_slurm.py` on a real Slurm.
