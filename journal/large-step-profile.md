# Where a large step's time goes

Status: current.

**The problem.** A host carried 1.5 GB/s on four cores and only 2.8 on sixteen, for aims of 3.5 and 8, and [runs differed by up to 1.8 times](passes.md#a-second-comparison-and-steps-without-the-log). We suspected a serial part, page faults, memory, or a bubble in the pipeline.
All figures are from virtual machines with 32 cores of an AMD Zen 3, over loopback, with TLS and a store on a tmpfs.

**The outcome.** Nothing was made quicker. No part is serial: the cores are busy, and each gets less done when all 32 run. The aims are beyond this machine's roofline.

## The timeline
Two hosts of one worker shared eight cores, with 256 MiB and no log. `perf` sampled them on a machine that had other work. A step took 125 ms.

| ms | busy cores |
| --- | --- |
| 0 to 40 | The two workers copy in, at about 6.5 GB/s each, and the lanes have the other cores. |
| 40 to 113 | The lanes have all eight. |
| 113 to 125 | One to three: the last shards, the vote, the agreement and `apply`. |

So the only bubble is about 7% of the step. With four hosts, loopback carried 75.4 GB where the sums need 74.0, so chunks are not sent twice.

## The profile, and the roofline
These are the lanes in the same run, in core-seconds for each GB of a step and one host. The link carries each byte once in each direction.

| pass | core-s | could it go? |
| --- | --- | --- |
| TCP | 0.49 | No. A fifth of it is the kernel zeroing the pages of its buffers. |
| AES-GCM, at 6.3 GB/s | 0.32 | No. |
| copies in rustls and around it, `memset` and `malloc` | 0.35 | In part. Some are a byte's first read from memory, which another pass would pay. [Removing two gained nothing.](passes.md#the-encryption) |
| the sum, the hash, and the copy to the heap | 0.19 | No. |
| everything else, of which no function has more than 1% | 0.28 | In part. |
| page faults | 0.00 | |
| all | 1.63 | |

What can't go is 1.0, and the worker's copy adds 0.15. That allows **3.5 GB/s on four cores only if everything else were free.** A host carries 1.9.

## Why sixteen cores don't carry four times as much
On a quiet machine, `openssl speed -multi` and `benchmarks/machine_limits.py` show what 32 cores are worth beside eight:

| | 8 cores | 32 cores | ratio |
| --- | --- | --- | --- |
| AES-GCM, GB/s | 24 | 68 | 2.8 |
| adding arrays in the cache, GB/s | 564 | 1,595 | 2.8 |
| adding arrays from memory, GB/s | 97 | 121 | 1.25 |
| instep, GB/s for each of two hosts, median | 1.94 | 3.53 | 1.8 |

With 32 cores, 22 to 25 were busy, and a GB cost 3.1 core-seconds in place of 1.7. The ratio of 2.8 suggests that the cores are hyperthreads, which alone bounds a host at 5.4 GB/s. The rest fits the memory's limit, but no counter was read.

## Why runs vary
- **The first touch of a page costs 15 to 20 times as much as a later one** in these virtual machines, whose host supplies memory on demand. A process got huge pages at 0.6 and 0.8 GB/s, and at 9.5 to 14.6 if the machine had used them before.
  The thread that gives the heap its pages was busy for the first 25 steps of a run, and the benchmark timed steps 6 to 21. It now warms up for 25 steps, and reports those apart. They took up to 1.4 times as long as the later ones.
- **The machine's own speed drifts.** Even after 16 steps of warm-up, a row's runs below differ by up to 1.45 times. The processor time of a GB moves with them, and Gloo's steps by up to 1.27 times. We suppose other tenants, and can't show it from inside.

## What failed
| idea | result |
| --- | --- |
| A worker copies a tensor of 8 MiB or more on several threads | 277, 275 and 313 ms for 1 GiB with sixteen cores a host, against 268, 286 and 265. Reverted. |
| A window of 1 MiB in place of 4, so that chunks stay in the cache | An agent's GB cost 3.2 and 2.7 core-s against 2.5 and 3.1, with four hosts on a busy machine. A small window would also starve a real network. |
| The same, with each host pinned to two cores of its own | 2.3 and 2.4 against 2.6 and 2.5. That may be a gain of a tenth, and is the one lead that is left. |
| Parts of 32 KiB, and a window of 512 KiB | 4.1 and 3.2. |

## Results
Milliseconds in three turns on a quiet machine, at 0644f7e3, which has the reverted copy. A run timed 12 steps after 16. "No log" is `--save-every 600`, so it has no periodic snapshots either. The ratios are of medians.

| a step; hosts of workers; 8 cores | the log | no log | Gloo | over Gloo | no log, over Gloo | its aim |
| --- | --- | --- | --- | --- | --- | --- |
| 256 MiB; 2 of 2 | 265, 202, 183 | 183, 156, 155 | 332, 316, 279 | 0.64 | 0.49 | 0.5 |
| 256 MiB; 4 of 1 | 445, 365, 468 | 436, 376, 430 | 318, 279, 276 | 1.60 | 1.54 | 0.9, **missed** |
| 128 MiB and a state; 2 of 2 | 157, 124, 172 | 130, 100, 109 | 165, 180, 142 | 0.95 | 0.66 | 0.8 |

The code of the byte path is that of the earlier comparison, so these ratios differ from its 0.59, 1.39 and 0.75 only by the warm-up and by chance.
Four hosts of one send as many bytes as Gloo does, at 2.8 core-seconds for a GB against its 1.4. TCP and AES alone take 1.2 there, so the aim of 0.9 can't be met on this processor.

| against 5bb1e376 | 5bb1e376 | 0644f7e3 |
| --- | --- | --- |
| 16 MiB; 4 of 1; 8 cores; the log | 38, 36, 30 | 35, 34, 31 |
| 256 MiB; 2 of 1; 32 cores; no log | 73, 75, 72 | 76, 75, 85 |
| 1 GiB; the same | 268, 286, 265 | 277, 275, 313 |
| 256 MiB; 2 of 1; 8 cores; no log | | 169, 134, 139 |
