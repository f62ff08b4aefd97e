# A repeated step gets changed items

Status: fixed.

- **Found by** an independent review of the clients and connectors.
- **How it showed.** After a kill, a loop that masks its rows in place got the masked rows again, and trained on wrong labels.
- **Cause.** `Shards.__getitem__` (python/instep/data/_shards.py) hands out the objects that it keeps for later reads.
- **Fix.** An object is handed out once, and a second read opens the shard again. That costs a repeated step the reading of its window. That caused 2405, so plain data are now copied instead.
- **Test.** Scenario 2105.
