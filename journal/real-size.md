# The real size on two hosts

## The question
Does a job of 5.26 GB a step and 15.8 GB of state stay right, and within its budgets, on several hosts with a store? `benchmarks/full_size --hosts 2 --workers 1 --compute-s 4` takes 30 steps, loses a host with its disk,
adds a new one, kills everything, and compares every element with a value that is worked out from the sample numbers alone.

## What rehearsals showed
At 4% of the size the whole scenario runs in a minute, and every element was right each time. The hosts exceeded `--memory` by up to a third:

| cause | change |
| --- | --- |
| A donor's slices for a joiner were in no budget. | The window shrinks by them. |
| A learner kept up to 16 steps' results. | It keeps what the budget has room for. |
| Free pages of the heap stayed in memory up to a fixed number of steps. | That is limited by the budget too. |
| The agent's own memory, which is 0.35 to 0.55 GB. | None. `--memory` is for gradients, results and snapshots, so the benchmark reports this beside it. |

## The run at full size, which did not finish
One run, on a quiet machine with 32 cores, 128 GiB and 77 GB of free disk. The store was a directory, and each host had the least `--memory`, 42 GB.

| seconds | what happened |
| --- | --- |
| 81 | The first snapshot is saved and loaded. |
| 98 to 217 | Steps 2 to 10 take 13 s on average. The program's own part is 4 s of compute and about 4 s of `apply`. |
| 220 | A host is lost. The survivor takes three steps in 24.5 s. |
| 244 | A new host starts. It has loaded the snapshot of step 9 after 14 s, and replays a step every 4.2 s. |
| 306 | It has replayed step 19, and has about caught up. The benchmark's own guard stops the run, since less than 8 GB of the disk are free. |

So the joiner's admission, the kill of everything and the final comparison **have not run at this size.** The job used 86 GB of memory at most. Samples of a host's shared memory, 9 s apart, had 31.6 GB at most.

## What it showed
- **The store needs about 75 GB:** two snapshots and a log of twice the state, or more while a joiner holds the log. The job keeps room for one more snapshot by itself, so the guard was too strict, and now stops at 1 GB.
- **Steps are 1.6 times the program's own time, and the aim is 1.2.** A worker copies its slices on one thread, at about 1 GB/s, and at a third of that into memory that the machine has never used. Of two hosts each copies the whole state,
  and the next `apply` waits for that. Steps also waited for the store. We have not measured how the excess divides between the two. Among 64 hosts each would copy a twentieth.
- **Commits by snapshot need memory that this machine lacks.** Hosts keep every uncommitted result, so snapshots gain only with a window of six steps, or 58 GB for each host.
- The benchmark's `apply` made two new arrays for each block, and now makes none.
