# A move to a store that the hosts can't reach may take two commands to correct

Status: open. The second case is fixed. In the first, the wait names the command that ends it, and no step is lost.

**How it showed.** An independent tester of the operator's tools moved a job to a store B that only the coordinator could reach. The next command then waited until its timeout,
and named no way out, in 3 runs of 3 each.

| the job came from | the next command | why it waits | the way out |
| --- | --- | --- | --- |
| a store | `instep store --none` | The hosts were replaced since the last snapshot, so their disks lack it, and they can't read B. | `instep store` with the old URL first |
| no store | `instep store` with a corrected URL | B has no snapshot to copy, and the hosts can't write one there. | `instep store --none` first |

**Cause.** The closing record waits for a complete copy out of B.

**Fix of the second case.** If B lacks objects and no host can use it, the leader copies what B has, and the hosts make sure of their copies of the rest, as for `--none`. The job then moves straight to the new store.
That is the condition of the two commands that an operator had to type, so nothing new is trusted.

**Why the first stays.** The hosts can't get the committed snapshot at all, so closing B would leave the committed steps only in the members' memory.

**Tests.** `one_command_corrects_a_move_to_a_store_that_the_hosts_cannot_use` and `..._name_the_way_back` in `crates/sim/tests/scripts/store_targets.rs`.

**Review.** An independent tester tried the earlier advice on `31042c7f`, on real processes. After a move out of reach of replaced hosts, the old URL took the job back with every step. The two new hints were only read.
