# A reserve was of no use once the job had dropped its hash

Status: fixed.

**How it showed.** Without a store, a host was cut off before it heard the members' hash of its state, and saved a [reserve](reserve-lost-with-the-ledger.md). Much later the job's snapshot was lost, and that host came back.
`instep recover` gave up every committed step, although the reserve was sound. Who found it was not recorded.

**Cause.** Only the members' hash tells such a state from a drifted one. The ledger keeps the newest 2,048 of those hashes, and a snapshot 256.

**Fix.** Every host appends all but the newest 64 to the file `hashes` (`hash_archive.rs`). A leader and each host that it welcomes give each other the pages that differ (`coordinator/archive_copies.rs`).
`instep recover` asks all hosts for the hash of such a reserve. A host that returns to a running leader sets its reserve aside, and offers it once its own archive confirms it (`host/archive.rs`).
The reserve counts only if it has the one hash that is found. An entry that is missing, torn or of another job is left out. No step waits for the file, and a failed write is only tried again.

**Tests.** In `crates/sim/tests/scripts/removed_member.rs`, these fail without the fix: `a_reserve_that_was_never_compared_outlasts_any_absence_of_its_host`,
`a_host_that_came_after_the_hash_was_dropped_shows_whether_a_reserve_has_drifted` and `a_running_leader_names_a_reserve_whose_hash_only_the_archive_has`. The last two also check that a drifted state is refused.
`tests/test_hash_archive.py` covers the file and its copying on real processes. The recovery itself has been run only in the simulator.

**Cost.** There are two new messages and three new fields. These figures are computed, for 512 hosts and a removal every 10 s:
- A removal adds two hashes, and a lost spare up to four seconds of steps, but no step has more than one. Two for each removal are 0.55 MB a day on each disk, and about 1 MB a day in each host's and the leader's memory. Each host syncs one small append for each removal.
- The leader sends one page every 50 ms at most, which is 4 MB/s at most. A new host is sent 0.35 MB for each day of the job's age, and a new leader fetches as much once. After a takeover, each host may be sent the newest page again.
- A reserve that can't be judged stays on its disk until the job's next snapshot.

**When the hash is gone.** It is gone if no disk that had it is left, and is never kept if a spare is missed only after more than 128 steps. A sound reserve then looks like a drifted one. Passing over it gives up steps
that are almost surely right, and taking it in silence is a guess. So `instep recover` offers it as unverified, if no other state is as new. That is one of the forecast's doubts, so a command that was shown another loss fails.
A reserve that any hash contradicts is never offered. `a_reserve_is_used_although_no_disk_that_had_its_hash_is_left` fails without this.

**Limits.** With a new host every 10 s, copying falls behind once the archive has 200 pages. Each term begins a page, and so does every 8,192nd entry of the ledger. With steps of 10 s, 200 pages are about three months.
The leader then completes one host's copy after another, so some hosts have only a part. One whole copy is enough for a recovery.

**Attempts that failed.**
- `instep recover` took an uncompared reserve as a last resort, and did not say so. With a drift, the drifted state became the job's.
- The manifest kept all of the hashes. That adds 0.4 MB a day to the ledger, and to the record that every host syncs for each step.
- Each host kept only the hashes that it had seen itself. On a spot fleet, the surviving host has usually come after the hash was dropped.

**Review.** An independent tester of the core restarted a real host whose file was deleted, cut short, random, padded with 64 MiB of zeros, a directory, a named pipe, a dangling link or on a full file system.
Each time the host had a receipt within a second, and the file became whole again once it could be written. The job also went on after its ledger was deleted. It found no fault. A write that hangs was not tried.
