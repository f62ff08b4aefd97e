# One authority for what is committed

Status: current.

This replaces the first design of recovery, which is described in `journal/cold-start.md` at commit 90eb60a.

## What was wrong
The all-reduce never gave a wrong sum. But a review that read recovery for its assumptions, and then broke each on real
processes, found 19 failures in about an hour. With only a pause and a restart, 213 steps got receipts for two different
states. One stale disk made a leader delete the real job's store.

Most had one cause. The ledger, the hosts' disks and the store each claimed to know where the job stood, and a starting leader
chose among them.

| it assumed | which fails when |
| --- | --- |
| The highest step is the truth. | a disk holds another job, or steps that an operator gave up |
| A step that the store lacks was never confirmed. | one bit flips, or the store comes back from a backup |
| Two seconds of silence mean that nobody knows more. | those who know are paused; and hosts in a crash loop never fall silent |
| No ledger, no hosts and no store mean a new job. | the hosts are away for a moment |
| The ledger fences a deposed leader. | the other leader has a ledger of its own. Nothing fenced the store |
| A standby that has followed the ledger is up to date. | it was paused while etcd was restored |
| A URL names one place. | a share is not mounted on the hosts |

## Why the tests didn't show it
They injected 1,686 faults and ran 100,000 seeds without a violation, because they were written by people who knew the design.

- The simulator rolled the ledger back only while a host with the newest step could answer. That was the design's own assumption,
  written down as a rule for choosing faults.
- It had one ledger, one job and one store, and that store never lost anything. No fault lasted longer than 12 s, and nothing had
  a size limit.
- It ran a copy of the worker's rules, and the stand-in caught every `MismatchError`, which the README's loop does not.
- When a way to redo a step was found, it went into the list of limits. There were ten, and the tests excused each.

So the count of faults measured only how often familiar ones were survived. A limit now stays in docs/promises.md only with two
histories that nothing could tell apart.

## The design
A step is *agreed* when it is in the ledger, and *committed* when a commit record that names it is in the job's one authority.

### Receipts wait for the witnesses
Without a store, the first design had each host sync a prepare record before its vote, and gave receipts right after the ledger's
append. A leader with a lost ledger then had to guess whether the last prepared step had been confirmed, from which of its shards
it could find. Three of the ten limits came from that guess.

| option | why, or why not |
| --- | --- |
| Keep the prepare record, and add a quorum | the guess remains for the last step |
| k hosts sync each change of the set of hosts | the model checker redid a step with one old disk and one rollback ([quorum-rule.md](quorum-rule.md)) |
| **Every host syncs the commit record before any receipt** | a step that no witness has was never confirmed, so nothing is guessed. It costs a second append and a second sync before a receipt |

The cost is acceptable only because receipts can trail the steps. It also takes disks out of the attempt altogether: a vote now
means only that a host has the results.

### Records are self-contained
| option | why, or why not |
| --- | --- |
| Each record has only its own steps | recovery reads a chain, and one damaged link in the middle breaks it. A new witness needs the backlog |
| Deltas, with a full record now and then | two formats, and the rarer one would be the less tested |
| **Each record names the snapshot and all of the log since** | recovery reads one record, any copy repairs a lost one, and a host keeps one. The price is its size, which grows with the log |

The ledger and the hosts are sent only what changed, and compute the record themselves. A snapshot is due when the log takes 64 KiB
to describe, so that the size stays small.

### Few parts, listed, instead of many shards
The first design listed three hosts for each shard, so 41 steps of 5 GB filled etcd's request. Rendezvous hashing would list nothing,
but the leader could then no longer count the copies that are left, nor keep copies on different machines. Instead a group of steps is
cut into at most 128 parts, whose hosts are listed, and each shard's part and offset are derived. One part is one object in the store.
The leader orders these writes after the vote, from the hosts' memory, so one that fails or stalls is given to another host without
running the step again.

### A lineage instead of a comparison of steps
Whether two records, or a record and a paused worker, are on one history can't be read from steps that were deleted long ago. Each
record therefore lists its last 128 fences, with the last step that each kept. The newest fence that two lineages share, and the least
that any later one kept, say exactly how far they agree. Only a fence gives steps up, so this is also the permanent record of that.

### Every takeover is a recovery
The first design had a warm takeover, which asked nobody, and a cold one. A timer chose between them, and was wrong after a pause.
Now there is one path.

## Wrong guesses
- We thought that a host's promise to a starting leader could stay in memory, so that a full disk could still answer. The model checker
  redid a step with one rollback and two plain restarts. Promises are now synced, in room that is set aside.
- We took the empty set of witnesses of a new job for a harmless special case. It is a quorum of nobody, and one host that had seen
  only `init` could start the job again from step 1.
- We first let a leader with an empty ledger go on with all but k - 1 hosts, as it may with a sound one. An existing test then redid
  29 steps: two hosts of three were dropped, the third went on alone, and the two met the empty ledger first. A ledger that is known to
  be behind now waits for all of them. Only one that may be sound needs the smaller quorum.
- We expected the new code to be shorter than the old. It is three times as long: about 2,400 lines with their tests, in place of 770.
  The old code had no fence, quorum, scrub, check of the hosts' store, change of store or operator's commands. What did get
  shorter is the attempt, which no longer knows of disks or the store.
