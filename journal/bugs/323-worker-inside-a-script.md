# 323: A shell script was taken for the worker that it starts

Status: fixed.

**How it showed.** A notice to every process ended the script, and then the run, in the middle of the worker's step. A killed
script was replaced while its worker lived. A worker that was killed behind `| tee` counted as done.
An independent review of `17b4704` found it.

**Cause.** The launcher watched only its own child.

**Fix.** A launch ends when the child and every process that has attached from it have ended, and fails if the child or its newest
worker has failed (`crates/agent/src/child.rs`). The worker records its exit code, and whether it left the job cleanly, in a page
that it shares with the launcher. A script that dies of SIGTERM after a notice is no failure. A worker that attaches after its
launch has ended is killed.

**Test.** `tests/test_launcher.py::test_a_notice_to_a_script_and_its_worker_lets_the_worker_leave`,
`test_a_worker_whose_script_is_killed_keeps_its_slot` and `test_a_worker_that_fails_behind_a_pipe_is_restarted`, which fail
without the fix. Scenario 323 passes.

**Cost.** Behind a script, `os._exit(0)` before the job is closed can't be told from a kill, and counts as a failure. A kill after
the job is closed is still judged by the script's exit status.

**Review.** An independent review tried one script that starts two workers, and found that only the newer one was judged: the
other's failure was hidden behind `wait`. Every worker of a launch now counts, until another attaches in its place.
`tests/test_launcher_endings.py::test_a_script_hides_the_failure_of_none_of_its_workers` failed before. A script that restarts its
worker by itself still succeeds.

A second review read how a launch with several workers is judged and killed, and found no fault, but ran only the existing tests.
