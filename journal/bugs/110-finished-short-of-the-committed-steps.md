# 110: A loop finished with a state that the job had left behind

Status: fixed.

**How it showed.** A job was killed, and run again with `until` below its newest step, to get a snapshot for `instep export`. The worker ended as `"finished"` with the
state of `until`, or with that of the old snapshot. No snapshot was saved, so the export stayed old.
An independent review of `17b4704` found it.

**Cause.** A loop ended as soon as its state was at or beyond `until`, and only a worker at the newest step can save a snapshot.

**Fix.** If the job has agreed no step since the worker came, the host answers the end of such a loop with the job's newest step. The loop replays up to it, ends there, and
saves the snapshot. An error would have broken every resumed program with two loops. Such a program may also change the settings of `apply` between its loops, against the
rules but so far without harm. So the host asks only once, and a worker whose replay fails a hash loads the state again and ends its loop as before.
A first version simply raised `until`. The simulator showed that it then computed steps beyond the loop's end if the job gave the later ones up.

**Test.** `tests/test_job_ends.py::test_a_loop_that_ends_before_the_newest_step_of_an_idle_job_replays_and_saves_that`, which fails without the fix. Scenario 110 passes.

**Cost.** A resumed program whose first loop is over replays the log and waits for one snapshot before that loop returns. What it evaluates between the loops is then the newest state.
One new message.

**Review.** An independent review resumed a program with two loops whose `apply` depends on which loop is running, and found two
new faults. If `apply` raised on a step of the second loop, the job could never be resumed. Such an error is now a warning, the
state is loaded again, and the loop ends as it used to. And if the log had just one step of the second loop, whose result had no
saved hash, the first loop replayed it with the wrong settings, and the job finished with a wrong state. A loop now goes beyond
its end only if the first step there can be checked. That left a loop which ends [one step short](finished-one-step-short.md) of a crashed job
without a snapshot, and has been narrowed since. Three of the four cases of the first test in `tests/test_resumed_loops.py` failed
before. The same holds at the start of a third loop, since the end of each loop saves a snapshot.

**A second review** crashed and resumed the program with two loops in twelve further ways: in steps 6, 7, 8 and 10, on one to three hosts with one
to three workers, with a store and without, by `advance` and by `commit`. Every worker finished with the right state.
