# A second look at an item opens its shard again

Status: fixed.

- **Found by** an independent review of the changes to samplers, data, DiLoCo and removals.
- **How it showed.** A loop with `data[p]["x"]` and `data[p]["y"]` read and mapped 80,800 rows for 800 items, and took 17 times as long. It is new since 0.2.0.
- **Cause.** `Shards.__getitem__` (python/instep/data/_shards.py) drops its reader when it is asked for an item that it has given already.
- **Fix.** A spare copy of each item of plain data is kept when it is handed out, which costs one copy for each read. An item of another class is still read anew.
- **Test.** Scenario 2405.
