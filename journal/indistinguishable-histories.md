# Histories that no design can tell apart

[docs/promises.md](../docs/promises.md#the-limits) lists the limits of the promises. For the waits and the wrong blames it gives only the harmless
history, A. This file has each with its twin, B, after which everything that a leader can reach is the same, bit for bit.

## Where the job waits
Nothing is lost in A, and `instep recover --accept-data-loss` then costs no step. In B, going on would break promise 2.

| A | B |
| --- | --- |
| Of two hosts, one dies with the leader. | The other was paused, the first committed steps alone, and the ledger is restored. |
| The ledger and one host are lost. | The others had been dropped, that host committed steps alone, and then both were lost. |
| A blackout damages the commit record on k disks, and every host returns. | The others were dropped, and those hosts committed steps alone before the damage. The ledger is restored to just where the others left it. |
| A blackout loses k disks, and the rest still have every piece. | The rest had been dropped, those k committed steps, and the ledger is restored. |
| The leader dies just as it begins a snapshot of a step that the takeover gives up. Before the job is that far again, a blackout damages the commit record on a disk that still has its slices. | That host committed that step, and the ledger is restored. |
| The set of hosts is changing when the leader dies with some of them. | The change went another way, and the ledger is restored. |
| Without a store, every coordinator restarts (on etcd, with its machine or with etcd), or etcd restarts or holds an election after 6 s without contact, between `instep init` and the first host's arrival. | Hosts had committed steps, and are away. The ledger is restored to just after `init`. |
| The ledger is lost before the first step. The hosts that are left saw only the job's creation. | Other hosts had committed steps, and are away. |
| With a store: the leader dies just after putting a record, which is then damaged. | Workers had receipts for that record. The hosts that knew of it are lost, and the ledger is restored to just before it. |
| With a store: all of its commit records are damaged, and a leader starts. | The store was emptied and given to another job, whose records those are. |
| The ledger, and the store if there is one, lack a fence that a host had followed, and the job has gone on with a step that this fence dropped. The host had no part in that step. | It had told its workers that the step was refused, and has restarted since. |
| With a store: the store has lost every record, and the leader restarts. | The store is only not mounted, and another leader is committing steps to it. |

## A deletion that outlives a rollback
| A | B |
| --- | --- |
| With a store: the leader dies, and the hosts are lost or away. | Before that it had committed a snapshot, and asked the store to delete what that replaced. The store and the ledger are restored to where A left them, and the store carries the request out afterwards. |

The next leader goes on from the older snapshot in both. In B the store then loses objects that the job needs, which is [found and repaired](../docs/promises.md#what-holds-right-now) like any
such loss. The same holds if `instep recover` has gone back to the older snapshot. So let a store finish its requests before you restore it.

## The result of the very last step
| A | B |
| --- | --- |
| Every machine dies just after a step is applied, and the job restarts with the same `apply`. | It restarts with an `apply` that gives the same results for all earlier steps of the log, and another for that one. |

The hash of that result was in nobody's hands but the workers', so the job goes on in both. The replays that end within 3 s of the first are
compared with each other. A lone one is believed, since no other may ever come, and later ones must then agree with it.

## Who is blamed
No sum is wrong in any of these. In each, a healthy worker may get the error that a faulty one should.

| A | B |
| --- | --- |
| A job runs on one host, and new hosts join with a stale script. | The stale host was the first to start, or the only one to outlive the other processes, and the new hosts are right. |
| A worker that took steps earlier comes back, and differs from the one host that has had the job since. No other host agrees with either. That host is stale. | That host is right, and the worker has made a mistake. |
| The same, but a new host agrees with that host, and the worker is stale. | Both hosts are stale, and the worker is right. |
| In a job's first step, most members are over 2 s late, and agree with the larger group of those that have arrived. | They agree with the smaller group. The error is promised in bounded time, so it doesn't wait for them. |
| Two members each replay the newest step to a result of their own, again and again, and the first is right. | The second is right. Both are given up. |
