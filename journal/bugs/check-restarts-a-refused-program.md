# The check of the promises restarted a refused program, and demanded steps

Status: fixed. It is not a bug.

**How it showed.** With the seed 20270109 on `a3908e1`, the job `loop_changes_state` broke B3, B8, B17, B19 and D85. Every loop changed the state after step 40 and got its `UsageError`. Everything was
killed and started again, and no step came in 60 s. Both hosts had the error again within a second of the new leader's start, so the load was not the cause. Status named `instep run --mended 40`. No committed step was lost.
The check of the promises found it.

**Cause.** Since `c1da8f6` [that error stays with the job](501-restart-hides-a-usage-error.md) until a host is started with `--mended`. The check's job is older, and its program makes the change only once.
A restart of it can't be told from that of a program which would lose its change in silence, so the job's demand and that fix exclude each other. The wait is the recorded cost of the fix.

**Test.** The job was replaced. If a worker was refused, the plain restart must end with 3 and commit nothing, and status must name the flag with the right step. With the flag, the old demands and limits hold.
The new form was run once, and once with `--control`, and broke nothing. It was written by the review that made the failed run, and [another has read and accepted it](../readings/sweeps.md#the-job-for-a-changed-state).
