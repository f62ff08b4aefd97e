# Saving behind the next step

Status: current.

## The problem
Every step waited for its own saving. The main job had goodput 0.91 with a store that answers at once, 0.78 with one that takes
50 ms, and 0.62 with 150 ms. Spot fleets need a store, and S3 takes 30 to 76 ms for a small put, with a long tail.

## The options
| option | verdict |
| --- | --- |
| Give the receipt before the store has the step | It breaks promise 2. This was `--store-trails`, which is gone. |
| Compute on gradients that are one step stale | It hides the all-reduce too, but it changes the mathematics. |
| Commit by snapshots alone | A quarter of the bytes at the real size, but receipts would come minutes late. |
| **Apply a step when it is agreed, and give its receipt when it is committed** | Chosen. It is a database's group commit: work goes on while the log is flushed, and only the acknowledgement waits. |

## The design
`step.advance()` returns once the step is agreed and applied, and the receipt goes to `on_commit` later. `step.commit()` keeps its
meaning. Each host says in its report how its workers ended the step, so the two can be mixed.

- **The leader** agrees a step without waiting for a disk or a store. Segments begin at least 100 ms apart and take every step that
  is waiting, unless a worker is in `commit` or `flush`. A step that some member ends with `commit` is saved *before* it is agreed,
  so that it can still be aborted if it can't be saved. (`coordinator/durability/`)
- **The window** bounds the agreed steps that are not committed: 10 s, and 512 MiB of results. That is what a blackout can cost,
  and what each host keeps in memory. (`durability/window.rs`)
- **Every member host holds every pending step,** and a new leader keeps the steps for which it finds a holder. Only a new term
  gives steps up, since its fence records the last step kept for ever. A worker that wakes up much later can still work out its receipts.
- **The host** tells each worker two things in order: `Committed(step)` and `GivenUp(kept)`. The worker drops the receipts of steps
  that are given up before it can hear that another attempt at the same number is committed, so no receipt goes to the wrong
  attempt. (`host/workers/`, `worker/receipts.rs`)
- **A learner** is given a step once it is committed or some member has ended it with `advance`. Otherwise it could never catch up
  with a job that is always ahead of its commits.

## The callback
It has since [moved out of short waits](code-between-the-hash-and-apply.md).
`on_commit` runs on the loop's thread, in the middle of the native call that waits, and after that call has told the agent
what it had to. So the other members never wait for a callback at the end of a step, and receipts still come during a long wait.

| option | verdict |
| --- | --- |
| A thread of its own | It would race with `apply` for the state, and its exceptions would have nowhere to go. |
| After the native call returns | It could call anything, but a worker that waits for minutes would sit on its receipts, and lose them if it is killed. |
| **Inside the call** | Chosen. The job is busy, so `applied` and `committed` are passed with the receipt and kept outside its lock. |

`on_resize` could always call the job, so its receipts are queued until the call returns.

In PyTorch a reload is the same `load_state_dict` as a joiner's, and the sampler checks every batch against its step, so neither needed
a change. The guard did: `on_commit` can run just before `apply`, which would cover up a change to the model, so it checks after each callback.

## What failed, and wrong guesses
- **New hosts never took over from paused ones.** Silent members are removed only when somebody waits for them, and a learner counted
  only once it had caught up. It could not, since only the silent hosts had the newest steps. The job hung for as long as they were away.
  Workers that wait for such steps now count, after the same delay as a ready learner, so `--patience` applies to both.
- **A second `flush` vouched for a wrong state.** It reported only losses since the last flush. It now also returns `False` until the reload.
- **The warning came with the reload,** so a worker that left its loop instead never got one. It now comes from `flush` too.
- **`job.upcoming` predicted from the abandoned cursor.** It is now empty until the next step is offered.

## What it costs
- The members wait for one that calls `flush` or `aside` between two steps, for as long as the commit takes.
- A worker with notice leaves the membership at once, but its process stays until its receipts have come, or until its `timeout`.

## What it gained
A slow store no longer lengthens the step. On a quiet 32-core machine, with a store that takes 50 ms (250 ms at the 99th percentile),
the median step is 321 ms, the same as with an instant store; under `commit` it is 483 to 522 ms. Receipts lag by 0.65 s at the 99th percentile.
Goodput under churn is 0.904 to 0.908 in three runs of 180 s, which misses the target of 0.94.

With an instant store we could show no gain: 90eb60a also takes 321 ms, although by a more lenient clock. These figures are by the
[run-queue clock](../journal/runs/performance.md#current-figures). By the strict one, the main job has 0.768 with an instant store.
