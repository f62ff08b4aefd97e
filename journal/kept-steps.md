# Keeping exactly every Nth step

Status: current.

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

## When the next step is agreed
This choice was [reversed](bugs/kept-step-is-missed.md) after 0.2.0, and steps now go on only beside [whole copies of the state](overtaking-a-kept-step.md).

Only the workers have the state after step N, and only until they apply the next. The snapshot is ordered with step N, in place of any older one that is under way, and step N+1 is computed meanwhile.

The first design agreed step N+1 only once a commit record named the snapshot. Commit b5858eb8 has it. It is one rule, and can miss no step. But the job waits for the snapshot's time less one step:
`benchmarks/saving/slow_store.py`, keeping every 20th step, lost 0.5% on a fast store and **48% on a slow one**. The aim is that a kept step costs no more than any snapshot.

| design | a takeover, an outage or a failed proof | every holder of a slice is lost, and other members go on | built |
| --- | --- | --- | --- |
| Wait for the commit record. | safe | safe | at first |
| Wait for nothing. | loses the step, and so does a blackout | loses the step | no |
| Commit nothing after N, and give up the later steps if the snapshot fails. | every worker reloads, which the promises forbid for the loss of a leader | every worker reloads | no |
| Have a worker replay the old snapshot and the log up to N. | one worker reloads, and its host needs memory for a second whole state | the same | no |
| **Wait until the slices are copied and proved. The hosts hold them, and nothing after N is committed until they are saved.** | safe | **the step is missed, and the record says so** | yes |

No design has all three of no wait, no missed step and no reload, unless every host copies the whole state, which costs more than any snapshot.
A missed step loses no training: the way back is one interval longer. So that is what gives. The replay could close the gap later, since the old snapshot and the log are still there when a step is missed.

- **The wait that is left** is for the copy and its hashes, which `apply` and the next step's audit wait for anyway. Each part must be on two hosts that have no notice, if the job has two.
- **A new leader** learns from the rosters who holds which slices, checks that their hashes add up to the one in step N+1, and orders a new snapshot from them. Adopting the old leader's objects would have needed new rules for deletion. A snapshot that is given up takes the same path.
- **A blackout,** or the loss of every host, gives up the steps after N, since they are not committed. So receipts are late by the snapshot's time, and the window is meanwhile that of commits by snapshot.
- **A step is missed** if, for 5 s, some slice has no holder that is heard, while the later steps do. With `--copies 3` that takes three hosts at once, within the seconds of the write. The commit record lists it until it would have been deleted, and `status`, the log, `export` and `fork` say so. It displaces no older step.
- **Still waiting:** a step that ends with `commit`, the next kept step and the job's last step, since each needs a commit or a snapshot at once. So does a fleet without a store.

**The gain.** `benchmarks/saving/slow_store.py 30` on a8f1f2e8, in one run on a quiet machine with 32 cores. The first design was not run beside it, so its 48% is an earlier figure.

| store | mean step, ms: plain; keeping every 20th | longest step, ms | median commit lag, s |
| --- | --- | --- | --- |
| fast | 382.3; 389.6 | 587; 880 | 0.35; 0.37 |
| slow, committed by snapshot | 368.8; 369.3 | 466; 557 | 4.8; 7.2 |

**What failed.** With a notice to every host, the last step waited for the kept one, and was aborted after 3 s as a step that can't be saved. The first design had the same rule. It now gets 12 s while the snapshot is not failing.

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

Since steps overtake a kept one, 39,000 seeds from 7,000,000 on have run on five commits, and 15,000 of them on a8f1f2e8. Hosts wrote 6,089 slices again from memory. 138 steps were missed, each after faults on every holder of a slice, as the oracle demands.
`--always kept` hardly reaches that path, since its faults come too fast. `--always overtaking` has a slow store, and more time between faults. Four seeds failed.

| seed | cause |
| --- | --- |
| `kept,snapshots,huge-state` 7103190 | Fixed. A move to no store copied only four parts at a time while the steps waited, and said that it waited for "0 more objects". It now copies 32 then. |
| `overtaking,ending` 7302393 | Fixed. A displaced step was deleted only after the next listing, which a slow store made late. |
| `overtaking` 7300639; `overtaking,ending` 7414144 | [Open](bugs/open-seeds-of-the-overtaking-sweep.md). Both are waits in recovery. |

## What is left
The scrub lists the whole store, with a pause of two seconds. Each kept step of 15.8 GB adds 942 objects, or one more page of an S3 listing. [A takeover no longer waits for that](long-listings.md).
