# `instep store --none` lost the oldest kept steps

Status: fixed.

**Found by** an independent review of kept steps.

**How it showed.** The command succeeded and `status` listed every kept step, but the oldest were on no disk.

**Cause.** The hosts copied them while the record still named the store. They took their disks for a cache, and trimmed copies that the leader had counted.

**Fix.** A commit record first says that the kept steps are moving to the disks, and hosts then spare all of them. No copy is ordered before that record is committed. A mark in each host's memory would have been simpler, but a restart would have lost it.

**Test.** Scenarios 1501 and 1206, and the table in `host/persist/kept_steps.rs`.

**Cost.** One more record for each move, and a new saved field. A move to disks that are too small now waits.
