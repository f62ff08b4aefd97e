# With the manual's permissions, nothing is deleted on Azure

Status: fixed.

**Found by** an independent review of stores and clouds.

**How it showed.** On a mock of Azure's documented permissions, the container grew without bound.

**Cause.** Deletions were sent as a batch, which needs `containers/write`. The check at the start sent a plain deletion.

**Fix.** Every deletion is a plain one, through the same function as the check, 64 at a time.

**Cost.** One request for each blob, in place of one for 256.

**Test.** Scenario 1701 in tests/attacks.
