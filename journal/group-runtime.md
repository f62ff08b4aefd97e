# The runtime's side of a worker with several processes

Status: current.

## The problem
A model that is sharded over a host's GPUs needs K processes that use `torch.distributed` among themselves. Each was a worker of its own, with a whole model, so FSDP had to be refused.
The coordinator, the messages between machines and the saved format were not to change. So K processes must act as exactly one worker, and none may ever wait for the job while another waits for it in a collective.

## The design
| question | answer | where |
| --- | --- | --- |
| Who decides? | Process 0, the head, has the only `Worker` machine. That machine decides by timing, so K copies would disagree. | `group/job.rs` |
| When? | Only at meetings, where every process waits in a call of the job. A plain `submit` may start a snapshot's copy, which in a group would meet a collective. | `group/meeting.rs` |
| How does the state change? | Each call of the head's replica becomes an order, which every process carries out on its own replica, with the same code. | `group/head.rs`, `group/orders.rs` |
| Who hands a tensor to the agent? | The last process to submit it, with no meeting, so rounds overlap with the backward pass. | `group/table.rs` |
| Who is alive? | Each process beats in the arena, and the worker is awake only when all have. | `agent/locals.rs` |
| What if one ends? | The head leaves the job as soon as a socket hangs up. The launcher kills the rest, and starts all with a new rendezvous. | `agent/processes.rs` |

## Options that were weighed
**Sockets or shared memory for the meetings.** The plan was a futex in shared memory. A local socket costs two system calls more for each message, but it shows a death at once, carries the files of the heap and the arena, and frames messages of any size.
A step then had about nine round trips, and [now has four](group-goodput.md). With one tensor, the median step took 1.5 ms for a plain worker, 3.0 ms at K = 2 and 3.9 ms at K = 4, on a busy machine. That is about 1% of the main job's step, so the futex was not built.

**Declaring the tensors, or a log.** The plan had the head reserve every gradient as a step begins, and publish each once it had K marks. But the head is in the library only during its own calls, so each tensor would leave one call late, and the core API lets any thread submit any name.
Now the processes append records to one log in shared memory, and each folds all of them into the same table. The places in the arena follow from the log's order, so nothing is declared.

**The log's lock.** The first was `fcntl`, which the kernel frees when its holder dies. The processes submit in lockstep, so they queued and slept for every tensor. A flag that is spun on, with a sleep that also watches the sockets, replaced it.
These are medians of one run each from Python, with 300 small tensors, on eight cores of a machine whose load was 55 to 65:

| K | tensors | `fcntl`: a submission | its step | flag: a submission | its step |
| --- | --- | --- | --- | --- | --- |
| 2 | copies | 16 µs | 10.7 ms | 5.1 µs | 6.7 ms |
| 4 | copies | 50 µs | 20.8 ms | 5.6 µs | 7.5 ms |
| 2 | parts | 33 µs | 15.0 ms | 17 µs | 11.2 ms |
| 4 | parts | 86 µs | 30.9 ms | 26 µs | 15.5 ms |

A part goes through `step.buffer`, which cost a plain worker 7 to 15 µs in those runs. A plain worker's step with copies took 2.78, 2.79 and 2.94 ms, and 2.68, 3.03 and 2.99 ms before groups, timed in turns.

**A replicated value that differs between processes.** Only the head's copy is hashed and saved. The plan was to spoil the group's hash, so that the job would see a drift. But a job of one group has no second hash, and would commit steps until its first snapshot.
So the K hashes are compared, and a difference is an error that names the array. If the same blocks had agreed since the last `apply`, the loop has changed them, and the worker is not restarted.

**Which calls are meetings.** Logging from one process is common, so `membership`, `upcoming`, `abort` and `excuse` are none, and some processes may `wait` while the others are in `advance`. The head can't carry a step between meetings, so the membership that came with the last one still holds.
The end of an evaluation is none either: a process may get there with an error while the others are in a collective.

**A failure inside `apply`.** If all fail alike, the group must stay usable, since a replay beyond the loop's end may fail by right. If one fails, the others may wait for it in a collective. So one that has failed waits 5 s for the rest, and then hangs up.

## What failed
- The launcher first ended a group only on a failure, or on an exit while the head was in a step. A script that hides the head's `kill -9` passed both, and the followers spun for good. The status page now has a bit for each process that is in the loop.
- A follower under a script outlived its agent if it was stuck in a collective. It can't share the head's socket to the agent, which would then not show the head's death. So it kills itself 5 s after the head has hung up, unless one of its calls has failed for that, or it is past the loop and the head has ended well.
- A test of a paused process waited in vain under `--patience 60`, which also covers silence. It now excuses the group for lateness, so that only silence can remove it.

## The room for slices
A lone worker copies its whole state for a snapshot, and the arena had 64 GiB for that. The agent maps every arena, so 1 TiB for all would not fit its 128 TiB of addresses. The room is now 8 TiB divided by `--workers`, between 64 GiB and 1 TiB.
The kernel keeps the page tables of every address that was used, so a state goes round only three times its size, or 64 GiB. A real job with 96 GB would hold it in memory three times over, which no test machine had, so it is tested in parts.

| part | test |
| --- | --- |
| Eight processes' threads copy 96 GB into a lone worker's arena, and the head hashes and reports 4,096 slices. Each checksum is compared with that of the expected bytes, and the slice is then freed. It took 87 s and 1.4 GB on eight busy cores. | `cargo test --release -p instep-worker 8_billion -- --ignored` |
| Successive snapshots of that size don't overlap. | `a_lone_worker_stages_the_state_of_8_billion_parameters_clear_of_the_last` |
| The coordinator and the host save it, with and without a store, and resume from it after a blackout. The simulator only counts the bytes. | `a_lone_worker_saves_and_resumes_the_state_of_8_billion_parameters` |

The agent's writing and loading of so many real bytes has not run.

## How it is checked
- `group/model.rs` runs the real rulings in every interleaving of two and of three processes that make any calls and may die: 9,124 and 1,052,984 states. It moves the messages itself, so the sockets' code is covered only by real processes.
- tests/test_groups.py and tests/test_group_faults.py compare groups with one plain process, and kill, pause and hang single processes in the loop, in `apply` and in `on_commit`.
- The drill forms groups under `fleet.processes_per_worker`, and the check of the promises has the jobs `groups`, `groups_without_a_store` and `single_processes`.
- Four mistakes were planted, and each failed its test: a worker that is awake if any process is, no comparison of the processes' hashes, no check that parts cover a tensor, and no padding.

## Goodput
The main job's goodput with groups of four should be within 0.02 of that without. **It was 0.16 lower, and 0.02 to 0.03 lower with a core for each process.** 169f3958 ran `lumenfold-s3.toml` for 62 s on a quiet AMD EPYC with 32 cores, with 512 processes and the same samples either way.
The groups had `--set fleet.workers_per_host=4 --set fleet.processes_per_worker=4 --set step.samples_per_worker=32`. [The record](runs/goodput-with-the-watch.md#with-the-later-changes) has the other figures of these runs.

| seeds 8101 to 8103 | goodput | a mean step's delivery, ms | its wait for stragglers, ms |
| --- | --- | --- | --- |
| 16 plain workers a host, with the watch | 0.928, 0.933, 0.923 | 1, 1, 2 | 10, 10, 10 |
| the same under 594fb2cb, which has no watch | 0.899, 0.889, 0.894 | 50, 53, 53 | 12, 12, 12 |
| 4 groups of 4 a host, which are not watched | 0.768, 0.768, 0.764 | 94, 100, 94 | 42, 42, 43 |

So the lack of the watch seems to explain only 0.03 to 0.05. The rest was not traced. With 16 processes to a core, each round trip of a meeting may wait for one.
So the same build also ran 8 hosts of four processes, a core for each, for 17 s with one loss. All passed the checker. Groups add 7 ms to the median step there, against 64 in the whole job. The length of the one stall is much of the difference between runs.

| seeds 8201 to 8203 | goodput | median step, ms | the loss's stall, ms |
| --- | --- | --- | --- |
| 4 plain workers a host, with the watch | 0.971, 0.953, 0.953 | 312, 312, 312 | 45, 156, 140 |
| 1 group of 4 | 0.937, 0.935, 0.919 | 319, 319, 320 | 157, 105, 227 |

Before that came these single runs of `lumenfold.toml`, cut down to eight shared cores of a machine whose load was 65 to 77. Two stray processes were spinning on those cores. All passed the checker.

| hosts, seconds | 4 plain workers a host | 1 group of 4 | 1 plain worker |
| --- | --- | --- | --- |
| 6, 45 | 0.916 | 0.827, and 0.848 once the stand-in counted its group's slowest `apply` as compute | |
| 4, 20 | 0.915 | 0.886 | 0.932 |

In the second row, the time from the verdict to the next step was 34 ms with groups and 13 ms without, of which the stand-in's clock gave 10 ms back. That stretch has about ten round trips, and each waits for the slowest of four processes to get a core.
[A later page](group-goodput.md) traces all this, and has the present figures.

## Limits
- A mean over processes is rounded before the mean over workers, also one of integers. `mean` counts a group as one worker.
- A group carries its gradients into a new attempt only at its next meeting, so that step's rounds begin later.
- The last process to submit combines all K copies of a whole tensor. Large tensors belong in parts.
- PyTorch's store listens on every interface, although its address is loopback.
- The stand-ins in Python form no groups.
