# A hung member keeps its host beyond 25 s of a notice

**Status:** open.

**How it shows.** A job with a store has one member, which hangs in step 9. Its host gets SIGTERM, and is still there 25 s later.

**Cause.** The deadline after a notice holds only for a worker that the job has removed. A member is killed at its `timeout`. That is the price of [sparing a healthy worker in a long step](notice-kills-a-healthy-worker.md).

**Why it is open.** Time alone can't tell the two apart. A fix needs another sign of work, or the provider's own deadline, and must keep `test_a_notice_does_not_cut_a_long_step_short` passing.

**Test.** `test_a_hung_member_does_not_keep_its_host_beyond_25_seconds_of_a_notice` is expected to fail.
