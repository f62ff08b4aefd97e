# A stop during a move to no store

Status: fixed.

**Found by** an independent review of the operator's tools.

**How it showed.** `instep stop` came during `instep store --none`, on a store that sometimes failed. The hosts exited without `keep this disk`, and the job left its store a second later. The move's command had not succeeded. This was seen twice in random runs. In the simulator, notices or the job's own end do the same.

**Cause.** The dismissal of hosts counted on the store, while the move counted on the same hosts' disks. Neither looked at the other.

**Fix.** The closing record counts no copy on a host that has said goodbye. A host that says goodbye once that record is on its way is held, until the next term knows whether its disk is needed. A move that the job's end overtakes waits for workers, like one that is begun after the end.

**Cost.** Such a move waits until the job is run again. A host may stay up to 40 s for a slow closing record, and then asks for its disk, perhaps needlessly.

**A leader that is lost just then.** If it had sent the closing record, and the hosts had not heard of that, a host with a notice still left without asking for its disk. So the leader now first tells every host to keep its disk,
and sends the record only once their heartbeats acknowledge that. It tells them while the copies are made, so the move takes no longer, unless a host is silent: that is awaited for up to 10 s. The leader takes it back if the move is called off.

**A host that is restarted meanwhile.** It had that in memory only, and so left without asking for its disk if it heard no leader. It now marks its disk with the empty file `keep-this-disk`, and acknowledges once that is synced, or after 3 s if the disk hangs.
Any later leader has the mark taken off, and an earlier version ignores it. Asking for every disk that has pieces and hears no leader would have needed no file, but with a store every disk has pieces, as a cache.

**Test.** Scenario 4108 in tests/attacks, and crates/sim/tests/scripts/end_during_a_move.rs. The scripts with a held closing record, with a lost leader, with restarted hosts and with an overtaken move fail without the fix.
