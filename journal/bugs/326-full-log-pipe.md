# 326: A full log pipe stopped the leader and the launcher

Status: fixed.

**How it showed.** With stderr on a pipe that nobody read, the next change of membership stopped the job, and SIGTERM was ignored.
An independent review of `17b4704` found it.

**Cause.** Each line was written by the thread that had something to say.

**Fix.** One thread writes the log, from a queue of 1 MiB (`crates/cli/src/log_queue.rs`). Further lines are dropped and counted.
A line that finds the queue empty is waited for up to 10 ms, so a healthy log stays in step with the events. The exit waits up to
2 s for the queue, and a panic aborts within 4 s even if its report blocks.

**Test.** `tests/test_logs_and_privacy.py::test_a_full_log_pipe_stops_neither_the_job_nor_the_exit`, which fails without the fix.
Scenario 326 passes.

**Cost.** Lines are lost if the reader is more than 1 MiB behind, or takes more than 2 s at the exit. A worker that prints to the
same full pipe still blocks, as any program does.

**Review.** An independent review started whole jobs on a pipe that was already full, with `INSTEP_LOG=debug`, in both formats. They finished, and a
run whose program was missing exited with 1.
