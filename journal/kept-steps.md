# Keeping exactly every Nth step

**The problem.** Only the newest state existed, so a loss spike ended a run. A checkpoint that the loop saved by hand took so long that its worker was removed.

## Where the list is
The policy and the kept manifests are part of every commit record. So a coordinator without the flags deletes nothing, a lost ledger loses nothing, and deletion has one more row in `wanted.rs`.
A snapshot becomes a kept one in `CommitRecord::updated`, if its step is a multiple. It is an ordinary snapshot until then, with the ordinary proof.

| option | why not |
| --- | --- |
| A list in the ledger | A ledger may be lost or old, and the next leader would then delete the kept steps. |
| An object for each manifest, named by the record | The record would stay small, but hosts without a store would need a new kind of piece, with its own copies and repair. |
| Manifests without their slices' checksums | A disk can hold wrong bytes under the right key, from a worker that copied late. A repair would spread those. |

The cost is about 12 KB of each record for a kept step of 15.8 GB, by arithmetic. That is why `--keep-last` is 100 by default and 500 at most.

## How it is exact
Only the workers have the state after step N, and only until they apply the next. The snapshot is ordered with step N, in place of any older one that is under way, and step N+1 is computed meanwhile.

| step N+1 is agreed once | a takeover, a blackout or a failed proof meanwhile | the cost |
| --- | --- | --- |
| the slices are copied into memory | loses the step, since the state has moved on | none |
| the same, and no later step is committed before the snapshot | a blackout is safe. A takeover would have to adopt the snapshot from the hosts' memory, and a failed proof would have to give up applied steps | none while the window has room |
| **a commit record names the snapshot** | finds the job still at step N, and the snapshot is taken again | the snapshot's time less one step, once in N steps |

The last row was built, and the others were not. It is one rule, and has no case in which a step is missed.
**So it misses the aim that keeping a step costs no more than any other snapshot,** wherever a snapshot takes longer than a step.
At 15.8 GB and three steps a second, that is 3 to 6 s for each kept step: 1 to 2% with `--keep-every 1000`, by arithmetic.
If snapshots keep failing, the job waits, and `status` names `--keep-every 0`.

## Repair
The newest snapshot is repaired by taking another. A kept one can't be, so it has rules of its own, and no step waits for them.
- **With a store,** each listing finds lost slices, and slow reading finds damaged ones. Hosts put them back from their disks, which spare kept steps in up to half of their room. On a fleet that has been replaced since, nobody has a copy, and `status` then warns and leaves the step out.
- **Without one,** a part with too few copies is copied again, and a host with a notice stays for that.
- **A move of the store** copies the kept steps first, while steps go on, since they may be a hundred times the rest.
- **`instep recover`** tries them newest first. Without that, a lost snapshot would have sent the job back to its beginning, and deleted them.

A host that starts reads only the headers of older kept steps. `instep recover` still reads all of them on each disk.

## What the sweeps found
`instep-sim --always kept`, and `--always kept,snapshots`, check that each record lists exactly the right steps, that each was a proved snapshot, and that no deletion takes one. The first 3,000 seeds of each, from 3,000,000, had three failures.

| seed | cause |
| --- | --- |
| `kept,snapshots` 3002413 | A move from a store to none never ended, since steps were kept faster than they were copied. Now only those from before the command are copied while steps go on. |
| `kept,snapshots` 3000356 | The oracle went by a deposed leader's record. It now goes by the newest. |
| `kept` 3002806 | [Fixed since](bugs/hosts-linger-once-for-each-leader.md). A finished job's last snapshot has an object that gives errors for ever. The hosts put it back in vain, and their wait before they exit runs past the oracle's deadline. The trace shows no rule of kept steps at work, but the case was not reproduced without them. |

Later sweeps had 4,000 seeds of `kept` without a failure, and two in 4,000 of `kept,snapshots`. In both, the oracle took a joiner's frozen state for the snapshot of the same step. After that fix, 3,000 further seeds passed.

## What is left
The scrub lists the whole store every two seconds, and a new leader commits nothing before its first listing. Each kept step of 15.8 GB adds 942 objects, or one more page of an S3 listing. A folder of their own would end that.
