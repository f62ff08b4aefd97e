# A departing host of a resumed job is held while snapshots repeat

Status: fixed. No step was lost.

- **Found by** the simulator, in one of 7,500 runs with an operator who stops and resumes the job: `--always ending,steered --trace 100778`. On `9dd0c590` it was `--always save-every,kept,steered --trace 1408000063`.
- **How it showed.** A job without a store was resumed while a host was still leaving, and the others were fewer than `--min-workers`. The leader named the same snapshot in five records a second, and held that host for its last copy. The run ended after two minutes, and a host stays for ten at most.
- **Cause.** A job stays `finished` until it takes a further step, so the departing host was still a replica host. The repair left its copy out, and then chose it for the missing one. Each such record began the handover to the staying host anew. An earlier reading had taken those records for new snapshots, but the slices were only copied.
- **Fix.** A finished job also goes on without a departing host while a member is in a loop (`members::is_leaving_for_good`). By the same test, the handover already decides that members can save a snapshot.
- **Test.** `a_host_that_leaves_between_two_loops_is_given_no_copy_and_is_not_held` shows the useless copy, and fails without the fix. The second seed, in which the copies repeat, was seen to pass with the fix alone.
