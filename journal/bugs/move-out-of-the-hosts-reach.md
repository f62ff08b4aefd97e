# A move to a store that the hosts can't reach may take two commands to correct

**Status:** open. The wait now names the command that ends it, and no step is lost.

**How it showed.** An independent tester of the operator's tools moved a job to a store B that only the coordinator could reach. The next command then waited until its timeout,
and named no way out, in 3 runs of 3 each.

| the job came from | the next command | why it waits | the way out |
| --- | --- | --- | --- |
| a store | `instep store --none` | The hosts were replaced since the last snapshot, so their disks lack it, and they can't read B. | `instep store` with the old URL first |
| no store | `instep store` with a corrected URL | B has no snapshot to copy, and the hosts can't write one there. | `instep store --none` first |

**Cause.** The closing record waits for a complete copy out of B.

**What was done.** When no host can use the store, both waits say which command to run first. On real processes, following that advice ended both cases with every step.

**Why it is still open.** Closing B without the copy would leave the committed steps only in the members' memory in the first case. In the second, the leader can't tell
objects that B never had from ones that it has lost. There was no time to make and attack a rule for that, and none was attempted.

**Tests.** The two scripts `..._name_the_way_back` in `crates/sim/tests/scripts/store_targets.rs` fail without the advice.
The expected failure is `one_command_corrects_a_move_to_a_store_that_the_hosts_cannot_use`.

**Review.** An independent tester tried this on `31042c7f`, on real processes. After a move out of reach of replaced hosts, the old URL took the job back with every step. The two new hints were only read.
