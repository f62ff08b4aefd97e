# Hosts left with the last copies of kept steps

Status: fixed.

**Found by** an independent review of kept steps.

**How it showed.** Hosts exited without `keep this disk`, and took the only copies of kept steps along. Their handover stopped when any loop ended.

**Cause.** `KeptCopies::lacking` was empty once the job had ended, and both the leader's verdict and the host's own looked only at the newest snapshot and its log.

**Fix.** Copying goes on after the end, as for the newest snapshot. `KeptCopies::judge` holds a host until a record names the new copy, and has its disk kept if no host stays with one. Kept steps still have their own copying: it was not merged with that of the newest snapshot.

**Test.** Scenarios 1201, 1205 and 1502.

**Cost.** More hosts print `keep this disk`, and a host that outlasts the others is sent every kept step.
