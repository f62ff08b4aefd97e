# Two moves between stores wait for their timeout

Status: open. No step is lost.

`instep store` should succeed, or fail with its reason. In these cases it does neither until its `--timeout`. No fix was tried.

| case | its script in `crates/sim/tests/scripts/store_change.rs`, which is expected to fail |
| --- | --- |
| A finished job has lost its store and moves to none, and only one of its hosts returns. | `the_command_ends_although_no_second_host_of_that_job_comes` |
| The new store confirms every put, and keeps none. The wait names a host whose writes don't appear in the store. | `the_command_ends_although_the_new_store_keeps_no_put` |

The script loses the puts. The second case was first listed for a store that truncates them, which no test plays. For the slices of a kept step it [is fixed](move-waits-for-a-store-that-keeps-no-put.md).
