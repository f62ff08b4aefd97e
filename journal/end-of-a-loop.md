# What "finished" means

Status: current.

## The problem
A program publishes its model when `job.outcome` is `"finished"`, so that word must mean that the state is the job's result. An
independent review found two ways in which it didn't.

- **A spare finished with the members.** When all members had ended a loop, or left, the job was called finished, and every other
  worker was told to end too, unless its loop had an `until` further on. With a warm-up loop of 100 steps before the main one, a spare
  ended as `"finished"` after 100 of 100,000 samples. A member's own SIGTERM handler, calling `sys.exit(0)`, did the same.
- **A worker that was away at the end never ended.** Without a store, the last snapshot leaves with the hosts that finished. The
  worker waited for it for its whole `timeout`, raised `DataLost`, and was restarted three times to do the same: 40 minutes. All the
  while `status` advised `instep recover`, which offered to go back to step 0.

The simulator saw neither. Its programs had one loop and never left it early, and it starts every host again after it exits.

## Who ends a loop
| option | verdict |
| --- | --- |
| The members' end is passed on, unless the loop has a later `until` or samples are left | Still wrong for two loops in a job without `samples`, and one more case. |
| Members say whether they left by `break`, and only that is passed on | A SIGTERM handler that sets a flag also ends in `break`. Nothing tells it from early stopping. |
| Nothing is passed on. A loop ends at its `until`, at the last sample, by `instep stop`, or by a notice | Chosen. It removes a message and two flags. |

The price: a `break` ends only that worker's part, and a spare goes on. Early stopping still works if the condition is in the state
and is tested at the top of the loop, or with `instep stop`. A spare that can never be offered a step [ends as `"stopped"`](bugs/705-709-712-the-end-of-a-job.md).

The job itself is finished by its last sample, or when all members rest and one has reached its loop's end (`coordinator/finish.rs`).
Members that leave early still save a last snapshot.
A worker that steps aside after its last step is no member when its loop ends. A later review found that such a job was never called
finished. So a host also reports a worker that has ended at the newest step and exited, and that finishes a job with no members.

The leader can't know whether another loop will follow. So while samples are left, `status` says "finished" only once a worker has closed the job, the members have gone and no
spare is ready to take over. Our first version asked only that they had gone, and a scripted test found the moment in which a spare is
about to replace a member that evaluates between two loops.

## The state at the end
Members that end together are compared for the last snapshot. That left out a worker whose loop ends while others go on, and a spare: a drift in
their last step was compared with nothing. Such a worker is now released only once a hash of that step is saved, which takes one more step of
the others at most, and after it has compared its whole state with it (`LastCheck` in `host/state_checks.rs`). At 15.8 GB that costs it 2 s. If the states differ, its
loop goes on and loads the state again. A worker with notice doesn't wait for the hash.

## A worker that was away
| option | verdict |
| --- | --- |
| The hosts that finish stay until every host has the state | A paused host may never return. They stay only while one is fetching, as before. |
| End every such worker at once | A finished job may be run again with a later `until`, and its hosts start one by one. |
| The host says that the state can't be had, and the worker decides by its own `until` | Chosen. Only the worker knows which loop it is in. |

The host says so after 10 s without a byte fetched or a step handed over (`host/missed_end.rs`), so a download of 15.8 GB is never cut
short. A loop with no step left to compute then ends as `"stopped"`, with a warning. One that goes further waits, and only then does
`status` say that data is missing. `join` returns in both cases, since it doesn't know the loop's end yet, and a restarted worker would otherwise wait there.

With a store none of this applies. The state is in the store, and a worker waits for it.

We first silenced only the two messages about missing data. The scripted test then found a third, about missing witnesses. Now a finished job
without a store gives no reason to wait at all, until a worker wants further steps.

## Can the checks fail?
In the simulator one program in five has two loops, and a third of the workers answer a notice by leaving their loop. The oracle judges every outcome.
`make planted` has `spare-finishes` (114 of 1,000 seeds), `leaving-finishes` (37), `no-missed-end` and `no-last-check`, and a scripted test catches each.
The oracle at first excused a false finish after any `instep recover`. With `spare-finishes` planted, a sweep then never ended, since one such job was started again for ever. That excuse is gone.

## A notice while the commit record can't be synced
`test_notice_is_obeyed_while_nothing_can_be_saved[full disks]` once waited 30 s in vain. A step that members wait for in `commit` is
saved before it is agreed, so we had thought that aborting the attempt always frees them. But the disks can fill between the agreement
and the sync of the commit record. The attempt can then no longer be aborted.

| option | why not |
| --- | --- |
| Return `None` from `commit`, and end the loop | It reports a refusal of a step that is committed as soon as a disk works. |
| Give the step up in a new term | The ledger has its record already, and no fence can be synced either. |
| Raise `Unreachable` | It is true, but the process fails, and its host starts another. |
| Leave without a verdict, by `SystemExit(0)` | Chosen. To the job it is a worker that died, which the promises allow at any moment. |

A script and a test with real processes now make that race on purpose. That the one failed run met it is likely, but not confirmed:
none of twelve further runs of that test did.
