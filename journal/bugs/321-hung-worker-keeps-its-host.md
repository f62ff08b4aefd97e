# 321: A hung worker kept `instep run` alive for ever

Status: limit.

It is fixed but for a worker that hangs outside a step, for which no deadline is possible. `instep status` names such a worker after 10 minutes.

**How it showed.** One worker hung in a step, and the others finished the job. Or it hung before `join`, and the host got SIGTERM.
The command never ended. An independent review of `17b4704` found it.

**Cause.** The launcher waited for all its children, and never ended one.

**Fix.** Each worker shows the launcher where it is in its loop. Once the job has ended, or after a notice, a worker that stays in
one step for its `timeout`, and 10 s at least, is killed with its descendants, which counts as an ordinary failure. Work in
`aside`, between loops, after a `break` and after the loop is spared. So is work after `advance` in the job's last step, unless
there is a notice. A program that has not joined 30 s after a notice is killed too.

**Test.** `tests/test_launcher.py::test_a_hung_worker_does_not_outlive_the_job` and
`test_a_worker_that_hangs_before_it_joins_does_not_outlive_a_notice`, which fail without the fix.
`test_long_work_outside_a_step_is_spared` guards the other side. Scenario 321 passes.

**Cost.** Work in the loop's body that outlasts the job by more than `timeout` is cut short. A hang in one of the spared places,
or before `join` without a notice, can't be told from work and is still waited for.

**Why that is left.** A program that polls for a file in one of those places makes the same system calls whether the file comes in an hour or never. So any rule that ends the second
also ends the first, which may be the upload of the trained model. Only the user knows a limit, and can set it around the program, as with `timeout`.
`test_a_worker_that_hangs_outside_a_step_does_not_outlive_the_job`, which is expected to fail, runs the same work that `test_long_work_outside_a_step_is_spared` protects.

**The warning.** The leader notes from the rosters since when a worker has been starting, aside or past its loop, and the alert on warnings covers it. That needed no new message.
Long sound work gets the same warning, and a new leader counts from its own start. A worker that has closed the job is known only to its host's launcher, so it is named once no other of that host is still in the job.

**Review.** An independent review tried other ends and other places to hang, and found three faults, all now fixed. A hung worker
still outlived a job that ended by `break`, and so did one that hung in `apply` while it replayed a step. And a sound worker was
killed if the first step of a second loop outlasted its `timeout`, since the job counts as finished until that step is agreed. A
step beyond the last is now spared unless the job is stopped or has no samples left. The first two tests of
`tests/test_launcher_endings.py` failed before.

A second review ran 14 s of work after four kinds of `break`, and a spare that replays slowly at the job's end, all with a `timeout` of
10 s, and no sound worker was killed.

A third review kept the steps in a variable, as a progress bar does. The `break` then went unnoticed, and work after it was killed `timeout` after a notice. Each `for` statement now gets an iterator of its own
(`test_work_after_a_break_is_spared_although_the_steps_are_still_referred_to`, whose plain case failed before). A program that keeps that iterator too, as in `pairs = enumerate(job.steps())`, may go on with it, and is still in its loop.

**Review.** A fourth review saw that test fail on the earlier code. It took one job's steps in turn through `islice`, `next`, a progress bar that it left by `break`, and `zip`. Every step was taken once, and the loop ended as `"finished"`.
