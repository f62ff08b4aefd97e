# The window, and budgets of memory and disk

Status: current.

The first part was written from the code and its commit (81e1fafe), since the notes of the first trials were lost. No other design was measured.

**The problem.** The window of uncommitted steps was 512 MiB. Above 256 MiB a step it held one, so the store's latency was added to each step. Nothing bounded a host's memory or disk, or said what a job would need.

**The window** has six steps, or 512 MiB if that is more: one segment is being committed, one is being written and one is gathering, and each may have two steps. While steps are [committed by snapshot](commits-by-snapshot.md) it has all the room that there is, for up to 60 s.
The leader takes the least room of any member's host from the heartbeats. A store gets parts of at most 16 MiB, so that many are in flight and a repeat is cheap.

| budget | what a host needs | without the flag |
| --- | --- | --- |
| `--memory` | the state twice, three steps for each worker, one for the open attempt, and three for the window. With `--save snapshots`, the state once more | Results may take half of what is free, so that hosts which share a machine leave each other room. |
| `--disk`, without a store | two snapshots, eight steps and 16 MiB | what is free |
| `--disk`, with a store | nothing, since the disk is a cache | nine tenths of what is free |

**The error comes before step 1,** although an optimizer makes its buffers only in that step. So until then the state counts as at least three times the gradients, which is Adam's size. A job with plain SGD is asked for more than it needs.

**What is not bounded.** The workers' own models are outside `--memory`. [Kept steps](kept-steps.md) are not in the amount that the error names: without a store, a job whose kept steps fill `--disk` waits for room.

## Making the bound true
The least `--memory` was at first S + (w + 4) G, for a state S, steps G and w workers. [Hosts exceeded that](bugs/real-size-exceeds-its-memory.md). We followed every holder of a region of the heap or of an arena in the code,
and sampled the results, the arenas and the private memory of each agent five times a second, at a tenth of the real size and at the whole.

| what the budget left out | up to | now |
| --- | --- | --- |
| A worker loads an image while the host's other workers save a snapshot | S | Counted. |
| The step that a learner applies, and the next one | 2 G for each worker | Counted. |
| Reading six steps ahead, if they have at most 64 MiB | 16 G more | An extra. |
| Steps that a relay keeps for a herd's followers | 256 MiB, and 2 s of their requests | An extra. |
| Writes that wait for a disk that is a cache. A part keeps its whole round | 2 GiB times the hosts | An extra, and a member's two steps. |
| A log that is read on trial | 512 MiB | It goes to the disk if it is larger than an extra. |
| A sole donor's frozen state, which was granted although it didn't fit | G | It is refused, and the joiner takes the snapshot and the log. |
| The window of members with larger budgets, which a listener holds too | any | Every host's budget limits the window. |
| The window grew while a dead worker was started again | G for each | The host reports the most workers that it has had. |
| An image pushed results up the heap, and its own pages were then kept for steps | S | Images lie just beyond the pages that are kept. At first they lay at 256 GiB, which cost a process that much address space for each job, as an independent review found. |
| The queued puts of a snapshot that was given up kept its slices | S | They are dropped. |

Only the third row was reproduced by itself. The others were found by reading, and their sizes are arithmetic. The three *extras* only save time, so they share half of what is left once the window has room for a frozen state, and get nothing at the least budget.

| option | against |
| --- | --- |
| **Reserve the image and the replay** | The least `--memory` for eight workers of the real size rises from 84 to 179 GB, of which a calm host uses 84. |
| Shrink the window while a worker catches up, and have its download wait for that | The commit that would empty the window may need that very worker. |
| Refuse allocations at the limit | Every caller would need a way to wait, with the same risk. |

Only the first was built. At a tenth of the size each host peaked at 8.0 G of its 13 G, and at the whole size at 8.0, 7.0 and 7.0. So those runs would have kept to the old amount too. In a second run at the whole size they took 7.1, 7.0 and 8.0.

**An agent's private memory** is outside `--memory`, and doesn't grow with the model: at most 0.55 GB at 4% of the size, 0.62 at a tenth and 0.68 at the whole, on 32 cores.

**What can still exceed it,** since the alternative is a wrong answer or a lost step:
- A worker that is stopped in the middle of a load keeps its image, because it may wake and read on. Another worker's newer image then comes on top.
- The log that a sole survivor needs to check its state stays in memory if the disk is full or fails.
- A loop that keeps the buffers of earlier steps makes its arena grow.

### heavy.toml's peak
It rose from 24 to 32 GiB between 9261a096 and a703d410, with no `--memory`. A trace shows the three hosts' arenas at 15.0 GiB, of which 6 are gradients and 9 are [a snapshot's pages that stay](snapshot-copy.md).
9261a096 freed each slice once it was written. That is the size of the rise, and the budget has room for it; 9261a096 itself was not traced. The results took 14.4 GiB under the log, and 22.5 with commits by snapshot, whose window is longer.
