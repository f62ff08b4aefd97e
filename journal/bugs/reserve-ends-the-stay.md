# The last host left with the only state, although new hosts were there to take a copy

**Status:** partly fixed.

**How it showed.** In the simulator, five of six hosts of a job without a store were lost with their disks, and replaced. The sixth was cut off, had its notice, and saved a [reserve](removed-member-saves-no-reserve.md).
When the cut ended, its worker left within 0.1 s and the host 2 s later. Its disk went with its machine, and every step was lost.

**Cause.** A worker that may have the only state stays after its notice until that is saved. A reserve in the ledger counted as saved, but it is on that one disk, and nothing copies it.

**Fix.** Only a new snapshot ends the stay early (`host/workers/last_copy.rs`). With other hosts there, that snapshot gets its copies, and the job goes on by itself.

**Test.** `it_hands_its_state_to_new_hosts_if_the_cut_ends_before_its_machine_and_its_disk_are_taken` in `crates/sim/tests/scripts/removed_member.rs` fails without the fix.

**Cost.** A last host without a second stays up to 6 s, or six steps' time, after its notice, even if its reserve is saved sooner. One that has saved a reserve while it was cut off writes the state a second time.

**The reserve is copied too.** If the worker's state is older than the last committed step, the job needs `instep recover`, and the steps were lost if the disk went before an operator came.
While a piece is lost and no member has the state, the leader now gives the reserve `--copies` copies, replaces those that are lost, and names them in the ledger (`coordinator/durability/reserve_copies.rs`).
A leaving host stays for that for up to 10 s. `a_reserve_that_needs_an_operator_outlasts_its_disk_if_new_hosts_were_there` and the two scripts after it fail without this.

**What is left.** A host that is gone before its reserve is copied takes it along, and 10 s are too few for 15.8 GB on a line of less than 13 Gbit/s.
A leader that is starting, and waits for the lost hosts, orders no copies: `a_reserve_is_copied_although_a_starting_leader_waits_for_the_lost_hosts` is expected to fail.

**Attempts.** A starting leader was made to order the same copies, hosts without a leader to make them, and the leaving host to stay. That script then passed. But a new host has no commit record until a term begins,
so its copies named no job. When such a host restarted, it exited with "its directory holds data, and nothing says of which job", and the job waited for a slice after `instep recover` had counted it. About 30 scripts of the reserve failed too, and were not traced. It was not kept.
It would need a leader without a term to assign empty disks to its job, and that was not tried.
