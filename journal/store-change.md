# Changing the store

Status: current.

## The problem
`instep store` used to move a running job in four stages. Steps paused, the hosts were pointed at the new store while the old one was
still the authority, the members saved a snapshot there, and a closing record in the old store named that snapshot. So for a while the
job had two stores. Snapshots, retention, the store checks and the leader each had cases for that (`is_moving`, `data_store`), and the
simulator had found several bugs in them ([simulator.md](simulator.md)). Three of the failing seeds on `41f3ca2` had a move in them.

## The options
| option | verdict |
| --- | --- |
| A command that runs on a stopped job and copies by itself | Not built. It would have to repeat recovery to know the newest record, and `--none` would still need running hosts. |
| Leave every store as if it were lost: switch first, and save a snapshot afterwards | Not built, though it is the least code. Until that snapshot, the only durable copy is in a store that the job no longer reads. Losing the fleet then ends in `instep recover`, with every step intact elsewhere. |
| Copy between stores. For `--none`, have the hosts check that their cache is whole, and take a snapshot if it isn't | Built first. A simulated job with one host and a state of many gigabytes could never leave its store, since the cache skips writes beyond a backlog of 2 GiB. |
| **Stop, copy, close** (chosen) | The leader agrees no step, the objects that the newest record needs are copied, and the closing record commits nothing. |

Objects never change and keep their names, so the record describes the copy as well as the original. The leader copies between stores.
For `--none` the hosts copy from the store to their disks, by the same orders and the same rule as give spares their copies. From none to
a store nothing is copied: the disks keep what they have, and the store is filled by the ordinary repair, before which no step is committed.
The closing record, the fence in the new store and the way out of a lost store are as they were.

Hosts now know only the job's own store, and nothing has to be undone when the command is interrupted. Workers simply wait, so the
command still works on a running job. Between two stores it also works with no host running, which it didn't before.

## What it costs
| | before | after |
| --- | --- | --- |
| the move's own files in `protocol` | 143 lines | 304, of which 153 copy |
| lines elsewhere in `protocol`, tests aside, that name the move or a second store | 37, in 7 files | 21, in 3 files |
| in `storage` | 0 | 22 |

**So there is more code, not less.** We had guessed that it would shrink. What has gone is the coupling: snapshots, retention and the
store checks know nothing of a change. `StoreRequest::CopyObject` and `ObjectCopier` are what `instep fork` needs too.

With 256 MiB of state, three hosts and directories for stores, the command took 1.0 s between stores, 2.8 s to none and 1.1 s from none
(one run each, on a busy machine). At 15.8 GB of state and a log of up to twice that, up to 47 GB pass through the leader, 512 MiB at a time.
That is 38 s at 10 Gbit/s and over 6 minutes at 1 Gbit/s, and steps wait that long. The old move wrote 15.8 GB from all hosts at once.
A host lost every 10 s doesn't affect a copy between stores. For `--none` it costs that host's copies, which others then make.
None of this has been measured at that size.

## The three seeds
| seed on `41f3ca2` | cause | now |
| --- | --- | --- |
| 20025655, 50669188 | A job was given its first store. The closing record named a snapshot that only that store had whole. The store lost it, the operator left the store, and the hosts deleted the older snapshot and log, which the record had released. | A closing record names no new snapshot. Scripted with a blackout as well, this story **lost committed steps** with the old move, and loses none now. |
| the same, a moment later | We checked whether the cause outlived the move, and it did: the store can be lost just after the repair's snapshot. | A snapshot of an earlier generation releases nothing on the disks (`CommitRecord::releases_before`). |
| 50391999 | Nothing to do with the move. A learner replayed agreed steps, distrusted its state and reloaded. The steps were given up, and its next `flush` returned true. | A worker remembers the furthest step that it has had since its last flush. Tested on the worker's state machine. |

## What the new design got wrong at first
Each but the last has a script in `crates/sim/tests/scripts/store_change.rs`, and a planted bug that this script catches.
The last has a test in `tests/test_operator_mistakes.py`.

| found by | what | fix |
| --- | --- | --- |
| reading | The scrub compared a first store with a blank record while the fence was not yet committed, and called it sound. | It waits for the fence. |
| reading | Waiting for every agreed step would trap a job in a store that its hosts can't write to. | After 5 s the next term takes those steps over. |
| a sweep | A coordinator that copied a closing record into its ledger dropped those steps. | It keeps them. |
| a sweep | A finished job repairs nothing, so the copy waited for ever for a lost object. | It repairs while a command waits. |
| a sweep | A job with no witnesses yet waited in its new store for a dead member. | The leader that has just closed the old store doesn't. |
| a sweep | The oracle didn't look at the disks of a job that had just come back to a store. | It does, until the store has a snapshot. |
| a test with real processes | With `--accept-data-loss`, recovery took the still empty new store for a lost one. | A store that the job is moving to is given up only if it fails or has no folders. |

Eight copies at a time were too few for 770 objects on a slow store, so the bound is in bytes. Closing at once, without the 5 s, made a
learner reload in one of 39,200 seeds.

## Sweeps
| commit | seeds | stores changed | failed | of those, caused by a change of the store |
| --- | --- | --- | --- | --- |
| `195b9e5` | 100,000 to 159,999 | 10,353 | 8 | none |
| `195b9e5` | 10,000 with A | 7,604 | 4 | 3: the finished job, the dead member and the oracle, above |
| `195b9e5` | 10,000 with B | 6,666 | 0 | |
| `b3fd42b` | 200,000 to 249,999 | 8,592 | 3 | none |
| `b3fd42b` | 10,000 with A | 7,507 | 1 | none |
| `b3fd42b` | 10,000 with B | 6,590 | 0 | |

A is `--faults ChangeStore,StoreFull,DiskFull,Blackout,StoreDamage,DiskLoss`, and B is
`--faults ChangeStore,StoreBack,LedgerBack,SecondLedger,KillCoordinator,UnsharedStore,NewFleet`. No store is changed in the four
runs that fail on `b3fd42b`: 213710 (another job's data is deleted), 220678 (an epoch is used twice), and 234103 and, with A, 1549
(a snapshot never ends). On `195b9e5`, 152082 leaves its store and then loses every disk; `status` names no reason for the wait,
as for any finished job without a store.
