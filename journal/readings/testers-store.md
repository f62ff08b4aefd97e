# Second readings: giving a store up, and a finished job's snapshot

An independent tester, who wrote none of the code, judged these replaced tests. The rule is that of [first-round.md](first-round.md): the old test must have been wrong,
and the new one must be as strict. The simulator's scripts were read, and not run. The changed test in `tests/test_operations.py` and the two that lose a last snapshot in `tests/test_store_change.py` passed on `31042c7f`.

| commit | change | verdict |
| --- | --- | --- |
| `2f5f5008` | A finished job's hosts are cut off, and then killed, between the store's loss and the second run | **Accepted.** The old script demanded a new snapshot while hosts were running that now put the old one back, which is as good a repair. The new one has the same assertions and limits. With no host heard, the second run must still save a snapshot, and new hosts must still load it |
| `2f439aed` | The function that deletes the store's objects allows one to be gone already | **Accepted.** The old one could fail in the test's own code, when the leader deleted an obsolete object. Every listed object is still gone afterwards, and no assertion has changed |
| `f5cce7d8` | Four tests start the coordinator with the store that it is to give up | **Accepted.** The old ones demanded that a coordinator give up a store that it had never asked, which is [the bug](../bugs/stale-store-flag-gives-up-the-store.md). Every assertion is kept, and two of the tests also check what the coordinator with the wrong store says |

In `f5cce7d8`, `epochs_skip_past_an_accepted_loss_that_only_the_hosts_promises_tell_of` also gains a fault that the commit's message doesn't name: the second store is emptied.
It is needed, since the coordinator may now be started with that store, and would learn of the loss from its records. So the hosts' promises remain the only evidence, as the script intends.
