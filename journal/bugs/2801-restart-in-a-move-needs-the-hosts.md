# A coordinator's restart in a move leaves the job waiting for hosts that are gone

Status: fixed.

**Found by** an independent review of the operator's tools, with random sequences of commands.

**How it showed.** A stopped job without hosts was moved between two stores, and its coordinator was killed just after the closing record. Started with the new store, it waited for the last hosts' disks. The repeated command timed out, and a new host made no step. `instep recover --accept-data-loss` ended the wait, and lost no step.

**Cause.** The new store gets its first record only with the next fence. Only the leader that has closed the old store is trusted meanwhile. Any other finds that the store lacks the newest record, and calls `check_quorum`.

**Fix.** Without a quorum, the leader lists the new store. It goes on if that has every object which the closing record needs, and none of a later generation (`is_between_stores`).
Trusting the closing record alone would be wrong: the ledger may be a backup from that moment, and the store may have been emptied or have lost its records since.

**Cost.** One listing. If the ledger and the new store are both restored to that moment while the hosts are away, later steps are computed again, as for any other moment.

**Test.** Scenario 2801 in tests/attacks. In the simulator, `a_restart_between_two_stores_needs_no_former_host` and the next script.
