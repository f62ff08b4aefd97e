# 328: With `ulimit -f`, `instep run` died of SIGXFSZ in silence

Status: fixed.

**How it showed.** The command printed nothing, although the job's files had a few kilobytes.
An independent review of `17b4704` found it.

**Cause.** Shared memory is a sparse file of a terabyte, and the limit applies to it.

**Fix.** Its size is compared with the limit first. The error names the limit and says how to lift it.

**Test.** `tests/test_buffers_and_limits.py::test_a_limit_on_the_size_of_files_is_named`, which fails without the fix.
Scenario 328 passes.

**Cost.** None. A job still can't run under a limit below a terabyte.

**Review.** An independent review set only the soft limit, for a script that joins without `instep run`. The limit was
named.
