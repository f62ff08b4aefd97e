# Only progress holds data

Status: current.

## The problem
An independent review broke the old rules in four ways, each with real processes.

| what was done | what happened | why |
| --- | --- | --- |
| A worker hangs in its own code. | The store grew until the log's description was 256 KiB: some 2,300 steps, or 12 TB at 5.26 GB a step. | Its host kept asking for the log, and the only bound was not in the bytes of the data. |
| The same, with a quota. | The job stopped for good, even after the worker was killed. | A lease also put snapshots off, so the store was full of *needed* log. Freeing it took a snapshot and a record, which take room. |
| An export takes 16 s. | It failed five times. | A snapshot is replaced after 4 s, and the export held nothing. |
| Listings take a second. | No record was ever deleted. | A listing was compared with the newest record at its end, and more than 8 had been written by then. |

## The rule
Saved data is needed, held, or neither (`retention/mod.rs`). The decision that the rest follows from is that **a hold never puts a snapshot off.**
What is needed is then the same with and without holds. Held objects are named by the commit record but not needed by it, so they can be deleted
with no new record, and a store that a hold has filled recovers by deleting alone. A learner that finds a gap already knew what to do.

Putting snapshots off had hidden a livelock, which we noticed while designing this. A worker more than 32 steps behind a snapshot loads it. If
loading takes longer than the time between two snapshots, it would load for ever. Now it is sent a newer snapshot only if it has lost ground
since its last load.

## When has a learner stopped?
| option | against |
| --- | --- |
| The worker's heartbeat | A thread sends it, and a hung loop doesn't stop that. |
| The leader expires a lease whose step stands still | It stands still for the whole download and load of a snapshot. |
| A fixed time | One `apply` of 5.26 GB may outlast any time that suits a small job. |
| **The host times each worker's next report, by the bytes that it was given** | chosen |

A step is allowed 5 s, twice the members' step, and a second for every 20 MB: 268 s at 5.26 GB. A load is allowed 30 s more and the same rate:
18 minutes in all at 15.8 GB. A load that took longer doubles the next one's time. A download holds until no byte has moved for 10 s. A wrong
verdict costs one more load and never an answer, so generous times are enough, and at the real size the bound in bytes comes first anyway.

## The bound
A learner that can catch up at all downloads faster than the log grows, so less than one state's worth of log is written while it gets its
snapshot. It needs that, the interval in which it began (at least twice the state), the old snapshot, and the log of its own loading. The
bound is six times the state (or the step, if that is larger): 95 GB, which is 12 steps and two old snapshots, or 15 steps and one.

Replaced snapshots count, since with small steps they are all that matters. Without a store, a loss every 10 s could bring a snapshot of 15.8 GB
that often, and a hold then lasts about a minute. The floor of 512 MiB is for small jobs, whose learners wait for the user's setup and not for bytes.

## Exports
| source | hold | against the others |
| --- | --- | --- |
| `--join` | a command to the leader, every 2 s | |
| `--store` alone | an empty object whose name has the snapshot and the bytes read | An expiry time in the object would compare two clocks. An object among the data would be seen only by the large listing. A copy inside the store costs 15.8 GB and the right to write data. |
| `--dir` | the snapshot's files are open and locked; the host unlinks such a file instead of reusing it | A hold file would need the right to write, a timer, and a look at the folder before every trim. |

The leader times a hold by its own clock, from when it first sees each name, and deletes one that has stood still for 15 s. So an export that
hangs or dies holds nothing. A replaced snapshot is deleted only after a listing of the holds that began after its replacement. An export that loses
the race all the same starts again. In a store it holds its snapshot and no log: in the review's case that is 24 MB and not 640.

## Deleting
What a record releases is deleted by name, once the record is committed and a host has synced it. At 128 parts a step and three steps a second, a listing of a thousand
names a second would barely keep up. Listings now find only what no record names. An object whose id this leader gave out and no longer uses is deleted
at once, so snapshots that keep failing no longer pile up. An earlier term's unknown objects wait, since a witness may know a record that names them.

Deleting at the very moment of the commit was too early, as seed 76633631 of the everyday sweep showed. Everything was killed 28 ms after a
record with a new snapshot, and the store and the ledger then lost that record. No host had synced it, so every record that was left named
objects that were gone, and all 24 committed steps were lost. We first made each host keep what its own disk's record needs. That was not enough,
since with a store the disks are only a cache and may lack a piece. So the leader now also waits until one host has synced the record.

At first it waited 2 s at most, and not at all when room was short, because a job with a store must not depend on any disk. A second reading pointed out that
a timer then decided whether steps could be lost. The previous snapshot and its log are now a fallback (`retention/fallback.rs`), which counts as needed.

| what ends the fallback if no disk syncs | against |
| --- | --- |
| Nothing | The store grows for as long as no disk works. |
| One later record, or eight | They come within a second or three, so this is a shorter timer in disguise. |
| Nothing need end it, if recovery looks for snapshots that no record names | A manifest would have to be stored with each snapshot, and the choice of a history would get a new kind of evidence. |
| **The next snapshot** | Chosen. While no disk works, the store holds one more snapshot and one more interval of log: 47 GB at the real size, where the log is twice the state. |

A shortage of room doesn't end it. If another snapshot fits, the job takes that, and goes on without any disk. Otherwise it waits, says how much room it needs, and says
that a disk would do as well. That is the price: a full store and no working disk now stop a job that went on before.

The first attempt kept the message with which a host announced the sync. Without the timer, one that was lost with a connection would have kept a full store
full. Hosts now say in every heartbeat which snapshot their disk names. That also serves a new leader, which we had overlooked: it deleted the fallback
that it inherited as soon as room was short, even to make room for its fence. The scripts in `fallback.rs` take away every later record and every piece on a disk,
and demand that the job goes on from the fallback.

We wanted to delete records by number too, and did not. A record's name doesn't say whose it is, and only a listing shows that the store has
not been swapped. Each listing is instead judged by the newest record at its beginning.

## A deletion that outlives a rollback
In seed 82502384 of the full sweep on `1864c1f`, a deletion of step 1 was answered with an error at 4.9 s. The store and the ledger then went back to before the snapshot
that had released that step, and the hosts that knew of it were away. A new leader went on from the older snapshot. At 15.9 s the store carried out the dead leader's
request, as a line added to that commit's simulator confirmed.

| option | against |
| --- | --- |
| Delete only if the record that released the object still exists | Neither S3 nor a directory has such a request. A condition on the object's own version holds again after a restore. |
| A new leader waits for earlier requests to end | A timer would decide, and the request can't be seen. |
| A new leader commits nothing until it has a snapshot of its own | Every takeover would cost 15.8 GB, and the earlier steps would still be lost if the deletion came first. |

So this is [a limit](../docs/promises.md#a-deletion-that-outlives-a-rollback). The scrub finds the loss, and members repair it. The oracle counts such objects as destroyed by the
rollback, but only if the request was sent before the store lost the sender's newest record, and only those that this record did not need.

## A disk that has lost its commit record
Only the record said whose a disk's pieces were. Without it, the host joined whichever job its leader had, and that job trimmed them.

| option | against |
| --- | --- |
| Turn the host away unless the leader's record names its disk | A host whose first pieces were synced before its first record, or that was dropped long ago, would need an operator to get back into its own job. |
| Let it join, and never write to or trim that disk | The job would be short of a disk for good, and a lone host would wait. |
| **Label the directory with its job, before any piece is written** | Chosen. The label is an empty file's name, like the disk's id, so it can't be torn and needs no free block. |

A host with pieces and no record now joins only the job on its label. Without a label it joins none, and says how to write one.

## Room
Where the free space is known, a step waits unless it leaves room for a snapshot, the pending steps and 2 MiB of records: 26.3 GB at the real size with
one step pending. A snapshot is then due at once. Two other ways were weighed for buckets, and set aside.

| option | against |
| --- | --- |
| Learn the quota from the first refusal | A passing shortage would teach a limit that the job then never tests again. |
| Reserve the room with a filler object | 15.8 GB more to write and to pay for, in every job. |

While a snapshot is being written, its slices lower the free space and are still in the reserve. They were counted twice, so steps waited during every snapshot
unless there was room for two more. The leader doesn't know how much of a slice has been written, so it now attributes any fall of up to one snapshot to that snapshot.
If somebody else has taken the room, a write is refused, as in a bucket.

## What went wrong
- The first reserve demanded its 2 MiB for the snapshot too. Headers and records took the free space past both limits at once, and the job
  waited with no snapshot ordered. The slack is now there to be used.
- A full disk was to drop its held pieces when a write of pieces failed. But the commit record failed first, and a failing disk is given no pieces.
  It now trims before each probe. That went too far: it also trimmed while the store was lost, and between an operator's decision and its commit, by the last
  record that it knew as committed. `instep recover` may go on from an older snapshot and the held log, so those can be the last copies of committed
  steps. A failing disk now trims only under a live leader whose record is of the same generation.
- The simulator's new check found a hung worker that held the log for 35 s. Its host had been paused, sent it a snapshot, and allowed it the time
  for a load that it had not begun.
- We first took any unused object with our own term for abandoned. A sweep lost a step that way: a stray run and the fleet's leader, on different
  ledgers, both had term 2, and one deleted what the other was saving. A term is not a leader. Now only ids that this process gave out count.
- A test of the store's size failed once, on an idle machine, and we suspected an expired lease. That was wrong. With the job's folders in memory it failed ten
  times of ten: 600 steps took less than 4 s, and at 91 bytes each their description stayed below 64 KiB, so no snapshot was due. Nothing bounded the number of
  objects but the length of that description. A snapshot is now also due at 512 segments.

## Tests
The simulator has workers that hang and stores with a quota. Its check (`sim/src/kept.rs`) demands that nothing older than the snapshot is stored
once nobody has caught up on anything for 16 s. `scripts/planted/retention.py` switches off each rule in turn, and names the script that must fail.
The first eleven were all caught. A hold that never expires fails 17 of 10,000 seeds, and none of the first 1,500, since few runs have a hang of 45 s. So
it is a script that must catch it, by the same check. Deleting a segment that is still being saved loses a step in 68 of 1,500 seeds.
