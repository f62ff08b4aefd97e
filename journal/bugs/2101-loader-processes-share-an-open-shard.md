# A loader's processes share an open shard

Status: fixed.

- **Found by** an independent review of the clients and connectors.
- **How it showed.** After a look at `data[0]`, a `DataLoader` with two processes gave 2,432 of 6,400 positions another item, with no fault.
- **Cause.** `Shards` (python/instep/data/_shards.py) keeps its open readers across a fork.
- **Fix.** Each process has its own readers. Those that it inherits are neither read nor closed. This costs nothing.
- **Test.** Scenario 2101.
