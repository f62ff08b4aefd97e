# 310: A transpose of a result stayed in the state, and changed under it

Status: fixed.

**How it showed.** `apply` kept `update["w"].T`. Later results replaced its bytes on all workers alike, and the job
finished with wrong weights. An independent review of `17b4704` found it.

**Cause.** The check looked at the address of the library's contiguous copy.

**Fix.** It looks at the address of the program's own array. It also remembers the results of every earlier `apply`, so
the error is raised again if it was caught.

**Test.** `tests/test_exact_restore.py::test_a_strided_view_of_a_result_in_the_state_is_refused`, which fails without
the fix. Scenario 310 passes.

**Cost.** None.

**Review.** An independent review tried a transposed tensor, a broadcast, a diagonal, a view of another type, and a
reversed view inside a list. Each was refused.
