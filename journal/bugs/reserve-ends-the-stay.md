# The last host left with the only state, although new hosts were there to take a copy

**Status:** partly fixed.

**How it showed.** In the simulator, five of six hosts of a job without a store were lost with their disks, and replaced. The sixth was cut off, had its notice, and saved a [reserve](removed-member-saves-no-reserve.md).
When the cut ended, its worker left within 0.1 s and the host 2 s later. Its disk went with its machine, and every step was lost.

**Cause.** A worker that may have the only state stays after its notice until that is saved. A reserve in the ledger counted as saved, but it is on that one disk, and nothing copies it.

**Fix.** Only a new snapshot ends the stay early (`host/workers/last_copy.rs`). With other hosts there, that snapshot gets its copies, and the job goes on by itself.

**Test.** `it_hands_its_state_to_new_hosts_if_the_cut_ends_before_its_machine_and_its_disk_are_taken` in `crates/sim/tests/scripts/removed_member.rs` fails without the fix.

**Cost.** A last host without a second stays up to 6 s, or six steps' time, after its notice, even if its reserve is saved sooner. One that has saved a reserve while it was cut off writes the state a second time.

**What is left.** The steps are still lost with that last disk if the worker's state is older than the last committed step, or if the leader is starting and waits for the lost hosts. Both need `instep recover`,
which must be run before the machine goes. `a_reserve_that_needs_an_operator_outlasts_its_disk_if_new_hosts_were_there` is expected to fail. Copying a reserve to the hosts that are there would mend it, and has not been tried.
