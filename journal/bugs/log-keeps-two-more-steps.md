# The log was two steps longer than the documents say

Status: fixed.

**How it showed.** In `workloads/heavy.toml`, whose steps are a third of the state, a host's log grew to ten steps. [the manual](../../docs/sizing.md#room)
asks for six, and whatever is committed while a snapshot is saved, which was two. Who found it was not recorded.

**Cause.** The two steps up to a snapshot are kept for a learner whose lease is still on its way. They were not counted when the next snapshot fell due.

**Fix.** They count, as up to a third of the log. Without that limit, a state of one step's size would be saved in every step.

**Test.** `the_steps_that_are_kept_from_before_a_snapshot_count_towards_the_log_of_twice_the_state` in `snapshots/mod.rs`, and
`the_whole_log_of_a_job_with_large_and_slow_steps_is_twice_the_state` in `crates/sim/tests/scripts/retention.rs`. Both fail without the fix.
[docs/performance.md](../../journal/runs/performance.md#heavy-and-its-disks) has the drill's runs.

**Cost.** Where steps take over two thirds of a second and are a third of the state, a snapshot comes every four steps instead of every six.

**Limit.** With a state of less than three steps' size, up to two steps still come on top.

**Review.** An independent review read the change, and found that it only moves the moment at which a snapshot is due. It ran no script of its own.

**Review.** An independent review took the fix out and saw the unit test fail. That test would not notice if the rule were never called, so it added the script. It followed the log of simulated jobs
whose states had from under one to over five steps' size, and found no snapshot in every step.
