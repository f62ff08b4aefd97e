# The real size on two hosts

Status: current.

## The question
Does a job of 5.26 GB a step and 15.8 GB of state stay right, and within its budgets, on several hosts with a store? `benchmarks/full_size --hosts 2 --workers 1 --compute-s 4` takes 30 steps, loses a host with its disk,
adds a new one, kills everything, and compares every element with a value that is worked out from the sample numbers alone.

[The last four runs passed](#the-runs-of-030), three with `--save-every` and one with the log. Before them, two had passed, both with the log. In one of the others [the joiner stayed out](bugs/joiner-stays-out-at-the-real-size.md), and in two it [kept too much memory](bugs/joiner-keeps-memory-without-a-log.md).

## What rehearsals showed
At 4% of the size the whole scenario runs in a minute, and every element was right each time. The hosts exceeded `--memory` by up to a third:

| cause | change |
| --- | --- |
| A donor's slices for a joiner were in no budget. | The window shrinks by them. |
| A learner kept up to 16 steps' results. | It keeps what the budget has room for. |
| Free pages of the heap stayed in memory up to a fixed number of steps. | That is limited by the budget too. |
| The agent's own memory, which is 0.35 to 0.55 GB. | None. `--memory` is for gradients, results and snapshots, so the benchmark reports this beside it. |

## The first run at full size, which did not finish
One run, on a quiet machine with 32 cores, 128 GiB and 77 GB of free disk. The store was a directory, and each host had the least `--memory`, 42 GB.

| seconds | what happened |
| --- | --- |
| 81 | The first snapshot is saved and loaded. |
| 98 to 217 | Steps 2 to 10 take 13 s on average. The program's own part is 4 s of compute and about 4 s of `apply`. |
| 220 | A host is lost. The survivor takes three steps in 24.5 s. |
| 244 | A new host starts. It has loaded the snapshot of step 9 after 14 s, and replays a step every 4.2 s. |
| 306 | It has replayed step 19, and has about caught up. The benchmark's own guard stops the run, since less than 8 GB of the disk are free. |

So the joiner's admission, the kill of everything and the final comparison had not run at this size. The job used 86 GB of memory at most. Samples of a host's shared memory, 9 s apart, had 31.6 GB at most.

## What it showed
- **The store needs about 75 GB:** two snapshots and a log of twice the state, or more while a joiner holds the log. The job keeps room for one more snapshot by itself, so the guard was too strict, and now stops at 0.1 GB.
- **Steps are 1.6 times the program's own time, and the aim is 1.2.** A worker copies its slices on one thread, at about 1 GB/s, and at a third of that into memory that the machine has never used. Of two hosts each copies the whole state,
  and the next `apply` waits for that. Steps also waited for the store. We have not measured how the excess divides between the two. Among 64 hosts each would copy a twentieth.
- **Commits by snapshot need memory that this machine lacks.** Hosts keep every uncommitted result, so snapshots gain only with a window of six steps, or 58 GB for each host.
- The benchmark's `apply` made two new arrays for each block, and now makes none.

## Three more runs, none of which finished
The same command, on machines of the same kind with 86 GB of free disk. None reached the comparison of every element. Workers did compare their states at their first steps, but the script printed that only at its end. It now does so however it ends.

| commit | how far it got | what stopped it |
| --- | --- | --- |
| 823dd657 | step 14, and a lost host | The job filled the disk, since it [counted reserved blocks as room](bugs/reserved-blocks-count-as-room.md). That is fixed. |
| 11fd3edc | step 28; a lost host, a joiner, and a kill of everything | Our limit of 720 s. Ten steps took 35 s each, since the store [deleted on one thread](bugs/directory-deletes-on-one-thread.md). That is fixed. |
| 51cfaf64 | step 30 was offered; the same faults | The guard on the machine's memory, at 510 s. The job had 121.5 GB, where two budgets, two models and two agents make 117. [That is open](bugs/real-size-exceeds-its-memory.md). |

In the last run the joiner ended its first step 55 s after its start. After the kill, the first step was offered in 48 s, with six steps replayed. In neither run was a step with a receipt offered again.

**The pace,** in the last run. The median calm step took 6.8 s, which is 1.18 times the program's compute and `apply`. But the mean of steps 2 to 9 is 12.0 s, or 2.1 times, so the aim of 1.2 is missed.

| steps | compute | from there to `apply` | `apply` | from there to the next step |
| --- | --- | --- | --- | --- |
| 2 to 4, and 6 to 8 | 3.8 to 3.9 | 0.5 to 0.6 | 1.7 to 2.0 | 0.2 to 0.4 |
| 5 and 9 | 4.4, 4.0 | 23.6, 19.9 | 1.7, 1.9 | 0.4, 0.5 |

Of 157 samples of `status`, 66 waited for the store's writes and 27 for its room. A snapshot comes every four steps, so the store must take 1.5 GB/s. Eight `dd`s got 1.7 GB/s from such a disk through the cache, and 1.0 past it, with 6 GiB and nothing to delete.
The job got about 0.8. The machine's own host was busy during the last two runs. The quicker [copy of the snapshot](snapshot-copy.md) did not shorten the long steps: they waited 12 to 15 s in the run before it.

We guessed that the next try would need 160 GB of memory, which was wrong. At 4% of the size, both of today's rehearsals had every element right.

## The run that finished
After [the budget's repair](budgets.md#making-the-bound-true), a rehearsal at a tenth of the size passed on a loaded machine, with a disk of 7.6 GB. Each host peaked at 4.21 GB, and an agent's private memory stayed at 0.6 GB.
We predicted the full run from that, and its time from the run before. The machine was quiet, with 32 cores, 128 GiB and 77 GiB of free disk.

| | predicted | 1bc139d8 |
| --- | --- | --- |
| wrong elements, in seven checks by workers and the export | | **0** |
| each host's buffers, GB, of a `--memory` of 68.4 | 42.1 | 42.1, 36.8, 36.8 |
| each host's `--dir`, GB, of a `--disk` of 1 | | 0.995, 0.921, 0.988 |
| the job's memory, GB. The guard stops it near 121 | 117 | 112.5 |
| its disk, GB | 71 to 76 | 75.4 |
| the whole run, s | 620 | 506 |
| the joiner's first step ends after, s | | 71 |
| after the kill of all, a step is offered in, s | | 30 |
| the median calm step, over compute and `apply` | | 1.18 |
| the mean of steps 2 to 9; of steps 2 to 20 | | 1.5; 2.2 |

**What stands in the way of 1.2 is the disk.** Of 156 samples of `status`, 71 waited for the store and 28 for room in it. A step of 5.3 s with a snapshot in every fourth needs 1.7 GB/s.
`benchmarks/saving/disk_speed.py` got 3.0 GB/s from that disk for the first 13 GB, and 0.6 to 1.6 after that. The job got 0.8 in steps 2 to 20.

What was tried against it: parallel deletion and the quicker copy, above, and dropping the puts of a snapshot that is given up. Commits by snapshot would need a window of six steps, which is about 150 GB for the whole job.
Fewer snapshots would need a longer log, and the disk was already full.

## With `--save-every`, at 2% of the size
`--scale 0.02 --hosts 2 --workers 1 --compute-s 0.4` ran three times in each way, in turns, on eight cores of a busy machine with the store on a tmpfs. All six runs passed, within their budgets.
At this size the store is never the limit, so these runs say nothing about the disk's pace or the faults above.

| saving | the mean calm step, over compute and `apply` |
| --- | --- |
| the log | 1.63, 1.16, 1.29 |
| `--save-every 20` | 1.15, 1.17, 1.17 |

## Three runs on the code of 9dd0c590
The machine was quiet, and had 128 GiB. Only these figures were kept, and not the interval of `--save-every`.

| saving | outcome |
| --- | --- |
| the log | It passed, in 616 s. |
| `--save-every`, twice | The guard on the machine's memory stopped both. The joiner's heap of results had grown to 37 and 52 GB, and once it stayed there after the admission. |

[Three causes were found at 3% of the size, and fixed.](bugs/joiner-keeps-memory-without-a-log.md) Six rehearsals with `--save-every` ran on an overloaded machine: three at 3% before the fix, and one each at 3%, 5% and 8% after it, which passed.
Their pace says nothing, at a load of 70 to 240.

## The runs of 0.3.0
Four runs in a row on bdb9b062, on one quiet machine with 32 cores of an AMD EPYC, 128 GiB and 77 GiB of free disk. No other run of that commit was made at this size. The interval of 60 s was chosen beforehand, as that of [the design](save-every.md).

| | `--save-every 60` | again | again | the log |
| --- | --- | --- | --- | --- |
| verdict, after so many seconds | passed, 436 | passed, 402 | passed, 401 | passed, 577 |
| wrong elements, in seven checks by workers and the export | 0 | 0 | 0 | 0 |
| compute and `apply`, s | 3.84, 1.55 | 3.84, 1.46 | 3.84, 1.63 | 3.84, 1.38 |
| steps 3 to 9 over those: the median, and the mean | 1.15, 1.14 | 1.13, 1.15 | 1.15, 1.14 | 1.17, 2.18 |
| the mean of the 8 to 11 steps after the joiner's first, with one snapshot | 1.17 | 1.21 | 1.15 | |
| steps 1 and 2, s | 13.8, 10.0 | 14.2, 6.1 | 13.8, 6.4 | 13.6, 6.7 |
| the step in which the host is lost, s | 8.9 | 9.1 | 9.0 | 10.4 |
| step 15, after the frozen state's, s | 9.9 | 9.2 | 9.2 | |
| the joiner's first step, of which 9 to 10 s are its check, s | 15.4 | 16.6 | 14.9 | 19.6 |
| after its worker's start, the joiner has loaded; has applied one step; is offered a step, s | 35, 42, 51 | 33, 41, 57 | 33, 39, 51 | 9, 15, not kept |
| from its host's start to the end of its first step, s | 68 | 75 | 69 | 152 |
| its heap of results in samples 3 s apart: at most, and after the admission, GB | 40, 21 | 37, 21 | 37, 21 | 26 in the first 100 s |
| after the kill, a step is offered; the first receipt comes that much later, s | 21, 38 | 21, 37 | 21, 36 | 35, 19 |
| the buffers of the survivor, the lost host and the joiner, GB | 53.0, 37.2, 42.1 | 52.6, 21.0, 42.1 | 52.6, 31.6, 42.1 | 36.8, 37.2, 36.8 |
| the job's memory, GB. The guard stops it near 120 | 117.0 | 117.1 | 112.0 | 107.6 |
| its disk, GB | 46.8 | 33.4 | 33.7 | 75.5 |

- **The aim of 1.2 is met by the benchmark's calm steps, but those have no snapshot,** since the first comes at step 10 or 11. We worked the later mean out from the printed steps, and one of the three is just above the aim.
- **The joiner has little to spare.** It applied its first step when the job was about six steps ahead, and the least `--memory` keeps six. A slower one would have to copy the state again. Its replay then took 1.2 s a step.
  We did not trace how the 33 s until its load divide between the copy, the download and the load, nor why its first `apply` ends 6 to 8 s later.
- **The guard has 3 GB to spare.** The peak is that of two calm members, each with its model, a snapshot's slices, its gradients and up to four steps of results.
- **With the log, the disk still sets the pace.** Eight of 25 steps took 19 to 40 s. The aim was three passes in a row in this way too, and there was time for one. So the log has passed once on each of the last two commits that were tried.
