# 348: `batch=2**31` and `upcoming(2**31)` aborted the process

Status: fixed.

**How it showed.** The worker died with "memory allocation failed" and no exception. An independent review of `17b4704` found it.

**Cause.** Rust made a list of that length, and aborts when it can't.

**Fix.** One call lists at most 2²⁷ positions, which take 5 GB in Python, and `upcoming` looks at most 2²⁰ steps ahead.
More is a `UsageError` that names the argument. Python makes the lists, so a lack of memory for them is a `MemoryError`.

**Test.** `tests/test_buffers_and_limits.py::test_a_count_that_is_far_too_large_is_a_usage_error`, which fails without
the fix. Scenario 348 passes.

**Cost.** Those two limits.

**Review.** An independent review tried `global_batch=2**40`, huge batches with `samples=5`, and buffers of 2⁴⁰ and 2⁸⁰
elements. Each ran or gave a `UsageError`.
