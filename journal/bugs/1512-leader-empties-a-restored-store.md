# The leader emptied a restored store

Status: fixed.

**Found by** an independent review of saved data.

**How it showed.** A running leader deleted the only snapshot in a restored backup.

**Cause.** Every listing led to deletions, even one that lacked the committed snapshot.

**Fix.** No older state is deleted, and no record that names one, while the committed snapshot is lost, damaged or not yet looked for. The one exception is a full store while members have the state, since they need the room to save it.

**Test.** Scenario 1512, and `a_restored_store_that_is_full_is_not_emptied_for_hosts_without_the_state` in the simulator.

**Cost.** Leftovers stay until the snapshot is whole again.

**Attempts.** The first fix let a full store be emptied whenever any host was connected, even a new one without the state.
