# Histories that no design can tell apart

Status: current.

[docs/promises.md](../docs/promises.md#the-limits) sums up the limits of the promises. This file has each harmless history, A, with its twin, B, after which everything that a leader can reach is the same, bit for bit.

## Where the job goes on
Going on is right in A. In B it computes committed steps again. Every B needs the authority rolled back or lost, **and** the
witnesses of what it lost away or rolled back too. When one of them returns with its commit record, the job stops and reports two histories.

| A | B |
| --- | --- |
| The leader dies with a minority of the hosts. | The majority is paused and dropped. The rest, which takes two hosts or [an exception](../docs/promises.md#copies-without-a-store), commit steps and die. The ledger is restored to just where the majority left it. |
| A blackout loses k - 1 disks. | All other hosts are killed and dropped. Those k - 1 commit steps and are lost. The ledger is restored to just where the others left it, and they return. |
| Of three hosts, b restarts, and a dies with the leader. | c is dropped, and a and b commit steps. The ledger is restored, b returns with an old disk, and a is away. |
| A job restarts, with or without its ledger. | It had moved on to other hosts, which are away. The ledger is lost or restored, and so is the disk of every host that knew of them. |
| A new job's first host arrives. | Other hosts had committed steps, and are away. The ledger is lost and `init` is run again, or it is restored to just after `instep init` under a coordinator that has been paused since then, and whose clock stood still. |
| All hosts but two die under a running leader. | Those hosts follow a successor that the leader can't learn of: etcd was restored to where the first leader left it, while that leader's clock stood still. |
| The leader dies with a minority of the hosts, and its ledger is started elsewhere from a current copy. | That leader runs on with the minority and its own ledger, cut off from the rest. |
| With a store: the ledger and every host that took part in the last steps are lost or away. | The same, and the store has also lost its newest records, and any log that was begun after them. |
| With a store: a leader is paused, and wakes. | Meanwhile a leader with another ledger and other hosts fenced it and committed steps. The store is restored to just where the first left it. |
| With a store: all hosts vote for a step, and some die. The rest save it. | The missing hosts follow a leader on a copy of the ledger, which has refused that step, and the store has lost its fence. The job stops when one of them returns, [before its workers get the step](shared-store.md#two-live-leaders-and-a-lost-fence). |
| A new job is created in an empty store. | The store was that of a job whose ledger and hosts are elsewhere, and has been emptied. |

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

## Other limits
- If every machine dies within half a second of a step, nothing on the disks has the hash of its result. A replay that goes wrong in the same way twice is then believed, and so is the one replay of a job with one worker.
- If all members but one are lost before they apply a step, and the saved data is out of reach, a survivor whose `apply` went wrong looks like a sound one. So the job waits for an operator. A store that works avoids that.
- A fleet's first try that is ended by a signal before step 1 looks like a preempted one, so its initial weights are kept.
- If the ledger is from before a move, the old store is gone and no host knows of the move, `instep store --accept-data-loss` gives up steps that the new store has. Start the coordinator with the new store instead.
  After an accepted loss, `instep store` also can't tell the store of another run of the same job from one that this run has left.
- With two ledgers and a lost fence, a step may be committed after a worker was told that it is given up, if that host's disk has failed and the host has restarted.
- A host that hears no coordinator can't tell whether it has the only state, so after a notice it stays until its workers' `timeout`.
- A worker that hangs before `join`, in `aside` or outside its loop looks like one at work, and `instep run` waits for it. A write whose progress can't be seen, as through a proxy, looks like one that hangs, and counts towards `timeout`.
- Without a store, a host that comes after an early stop, or comes back alone to a finished job, looks like the first of another run, and waits for its whole `timeout`.
