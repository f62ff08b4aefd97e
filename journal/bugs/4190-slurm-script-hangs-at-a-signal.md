# Slurm's script hangs at a signal

Status: fixed.

**Found by** scenario 3290, which once waited in vain for the script to end, on a busy machine.

**How it showed.** The script got SIGTERM just as `srun` ended, and then neither ended nor stopped its coordinator.

**Cause.** Bash's `wait` (5.2.15) loses a child's status if a trapped signal comes with it. The next `wait` for that child lasts as long as any other child does. A few lines of bash alone hung in 12 of 12 runs in which both events came before the shell had a core, and in none of 12 with the fix.

**Fix.** The script and each node's task look five times a second whether their child is gone, and call `wait` only then.
By reading, the script also sent SIGTERM to the id of a watcher that might have ended long before. It now does so only if the watcher runs.

**Test.** Scenario 4190 in tests/attacks, which holds the script with ptrace at the moment of the race. The task's loop and the watcher's id have no test that fails without the change.

**Cost.** A notice is passed on up to 0.2 s later by the script, and again by the task.
