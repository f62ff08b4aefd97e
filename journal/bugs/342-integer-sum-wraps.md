# 342: An integer sum wrapped

Status: fixed.

**How it showed.** Twice 1,500,000,000 in int32 gave -1,294,967,296, and the step was saved. Among 512 workers, 4.2
million each is enough. An independent review of `17b4704` found it.

**Cause.** The partial sums had the tensor's own type.

**Fix.** They have the next wider type. The owner of an element that doesn't fit sends no result, so the shard finishes
on no host, no worker gets it and no host votes. The owner tells the leader, which aborts the attempt with a mismatch of
the kind `overflow`, raised on every member. An error from `apply` would have come too late, with the step already in
the log. A bound on each term would have refused sums that fit.

**Test.** `tests/test_extreme_sums.py::test_an_integer_sum_that_does_not_fit_is_an_error_on_every_member`, which fails
without the fix, and two tests in `crates/reduce/tests/all_reduce.rs`. Scenario 342 passes.

**Cost.** The partials of an integer sum take twice the bytes between hosts. The protocol has a new report, and the
ledger a new kind of mismatch.

**Review.** An independent review tried an overflow among three hosts while the leader was killed before or during the
step, while it was paused, and while a host was killed. The error came each time, no wrapped sum was applied, and the
job finished.
