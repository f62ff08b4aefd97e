# A flush without a log waits 10 s for a lost hasher

Status: fixed.

- **Found by** an independent review of `--save-every`, with the simulator's seed 710258 under `--always save-every`, one of 2,500.
- **How it showed.** One member calls `flush`, which orders a snapshot. Another host is lost before it has hashed its share. The job stood still for 10 s, and the flush was then told that its snapshot had failed. No step was lost.
- **Cause.** A block with one hash proves no snapshot, so the snapshot waited for the next step's hashes. That step waited for the member in `flush`.
- **Rule.** If steps can be committed only by this snapshot, it waits for the next step for 0.6 s and two typical steps. It is then taken again, and every member hashes the whole state. The flush goes on waiting, and succeeds.
- **Other option.** Hashing the whole state for every awaited snapshot would hold all loops at each flush and each takeover.
- **Test.** `a_flush_succeeds_soon_although_a_host_is_lost_before_it_has_hashed_its_share` in crates/sim/tests/scripts/save_every.rs.
