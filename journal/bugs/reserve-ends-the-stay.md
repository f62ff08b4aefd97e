# The last host left with the only state, although new hosts were there to take a copy

Status: fixed.

**How it showed.** In the simulator, five of six hosts of a job without a store were lost with their disks, and replaced. The sixth was cut off, had its notice, and saved a [reserve](removed-member-saves-no-reserve.md).
When the cut ended, its worker left within 0.1 s and the host 2 s later. Its disk went with its machine, and every step was lost.
An independent review found it.

**Cause.** A worker that may have the only state stays after its notice until that is saved. A reserve in the ledger counted as saved, but it is on that one disk, and nothing copies it.

**Fix.** Only a new snapshot ends the stay early (`host/workers/last_copy.rs`). With other hosts there, that snapshot gets its copies, and the job goes on by itself.

**Test.** `it_hands_its_state_to_new_hosts_if_the_cut_ends_before_its_machine_and_its_disk_are_taken` in `crates/sim/tests/scripts/removed_member.rs` fails without the fix.

**Cost.** A last host without a second stays up to 6 s, or six steps' time, after its notice, even if its reserve is saved sooner. One that has saved a reserve while it was cut off writes the state a second time.

**The reserve is copied too.** If the worker's state is older than the last committed step, the job needs `instep recover`, and the steps were lost if the disk went before an operator came.
While a piece is lost and no member has the state, the leader now gives the reserve `--copies` copies, replaces those that are lost, and names them in the ledger (`coordinator/durability/reserve_copies.rs`).
A leaving host stays for that. `a_reserve_that_needs_an_operator_outlasts_its_disk_if_new_hosts_were_there` and the two scripts after it fail without this.

One run of failed fetches ended the copying for the whole term, although the network may have been the cause. It now pauses for 5 s (`the_reserve_is_copied_after_a_fault_that_made_every_fetch_of_it_fail`).

**A starting leader orders those copies too,** while it waits for the lost hosts (`coordinator/recovery/reserve.rs`). A host takes the order only from a leader that has its promise, and only if its directory is empty or that job's.
The copy's files name the job, so a new host counts as one that has lost its commit record. A leaving host with a reserve stays for 13 s, in case an order comes. `a_reserve_is_copied_although_a_starting_leader_waits_for_the_lost_hosts` fails without this,
and `tests/test_lone_host.py` has the case on real processes. In a first attempt the copies named no job, so a new host that restarted refused its own directory.
An independent review [read the change to the oracle](../readings/reserve-copies.md).

**Two later faults.** A leaving host at first stayed for only 10 to 13 s of a copy, and a starting leader had every host fetch the reserve. [Both are fixed](last-host-leaves-during-a-copy.md).
A machine that is taken with its disk before any copy is complete still takes the reserve along. No fix for that is possible without a store.
