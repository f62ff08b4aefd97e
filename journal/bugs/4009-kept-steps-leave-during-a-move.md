# Hosts took kept steps away during a move to a store

Status: fixed.

**Found by** an independent review of the operator's tools.

**How it showed.** While kept steps were being put in a job's first store, all hosts got a notice, and the coordinator was lost. No host printed `keep this disk`, although 43 of 60 kept steps were only on their disks.

**Cause.** A host that hears no leader judges by its own commit record, and ignored kept steps once that named a store.

**Fix.** It asks for its disk to be kept if that has part of a kept step from an earlier generation (`own_keep_reason`).

**Cost.** No record says that those steps have reached the store. So while one is kept, a host that leaves without hearing a leader stays 13 s and asks for its disk, perhaps needlessly. Without a notice it then exits with 1.

**Test.** Scenario 4009 in tests/attacks.
