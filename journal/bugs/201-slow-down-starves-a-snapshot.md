# 201: One SlowDown failed the lookup of a whole snapshot

Status: fixed.

**How it showed.** A store answered a quarter of its reads with SlowDown. A snapshot of 32 slices was written and never counted,
and the export after the last step was of the untrained state. With 1,000 slices, one read in a hundred is enough.
An independent review of `17b4704` found it.

**Cause.** The leader looks all slices up in one request, which failed with its first refused lookup and then began again.

**Fix.** Each lookup is repeated by itself, by the rule that hosts use for their own requests: with a backoff for up to 10 s after
SlowDown, and twice after another error. Only then does the whole request fail.

**Test.** `a_lookup_of_many_objects_outlasts_a_slow_down_for_each` in `crates/storage/tests/storage/store.rs`, which fails without
the fix. Scenario 201 passes.

**Cost.** None.

**Review.** An independent review read the change, without running it, and found no fault.
