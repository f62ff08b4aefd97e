# A host whose key file comes late never opens the store

Status: fixed.

**Found by** an independent review of stores and clouds.

**How it showed.** No step was committed, long after the file had come.

**Cause.** The host kept the error of its only try to open the store.

**Fix.** A host now only parses the URL at first. The first request builds the client, and so does each later one until that has succeeded.

**Cost.** None.

**Test.** Scenario 1705 in tests/attacks.
