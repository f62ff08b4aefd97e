# Fewer passes over a step's bytes

Status: current.

## The problem
At 5.26 GB and three steps a second, a host needed about 70 cores, and could use 32. Prototypes on a Xeon with AVX-512 had cut the processor time of a byte by 45%, partly with a record layer of their own and with no cache at all.
What follows was measured on a Zen 3, which has no AVX-512, and where much less of that gain appeared. [The hash](hash.md) and [bfloat16](narrow-sums.md) have their own pages.

## Results
These are milliseconds in three turns on eight cores of a quiet machine, over loopback, with TLS, the log and a store on a tmpfs. The new build also cached each slice of a snapshot only once, which was undone later and matters only in the third row.

| a step; hosts of workers | 993e3f0c | new | Gloo | over Gloo | the aim, without a log |
| --- | --- | --- | --- | --- | --- |
| 256 MiB; 2 of 2 | 193, 189, 186 | 230, 173, 221 | 298, 280, 296 | 0.75 | 0.5 |
| 256 MiB; 4 of 1 | 617, 391, 417 | 361, 360, 363 | 294, 280, 300 | 1.23 | 0.9 |
| 128 MiB and a state of three times that; 2 of 2 | 171, 154, 156 | 159, 167, 175 | 148, 143, 156 | 1.13 | 0.8 |
| 16 MiB; 4 of 1 | 32, 34, 30 | 33, 32, 53 | | | |
| 1 GiB; 2 of 1 | 1,403, 725, 715 | 587, 588, 778 | | | |

**Hosts of one worker gained 13 to 18%. Hosts of two gained nothing, and two of their three runs were slower.** The machine's own host was busy during the new build's first and third turns: its cores waited 2.5, 0.3 and 14 s, against under 0.1 for the old.
Two hosts of one took 186, 172 and 180 ms for 256 MiB on eight cores, and 95, 95 and 99 on 32. That is 1.5 and 2.8 GB/s, for aims of 3.5 and 8.

## A second comparison, and steps without the log
Had hosts of two become slower? 993e3f0c and 169f3958 ran `benchmarks/large_steps/bandwidth.py` in four turns, on eight cores of an AMD EPYC without AVX-512, in a virtual machine that ran nothing else.
A run timed 16 steps, or 60 of 16 MiB. "No log" is 169f3958 with `--save-every 60`, which is longer than a run, so it leaves out the periodic snapshots too. The ratios are of medians.

| a step; hosts of workers | 993e3f0c | 169f3958 | no log | Gloo | over Gloo | no log, over Gloo | its aim |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 256 MiB; 2 of 2 | 319, 242, 331, 220 | 272, 261, 232, 216 | 197, 205, 189, 126 | 328, 374, 327, 256 | 0.75 | 0.59 | 0.5, **missed** |
| 256 MiB; 4 of 1 | 528, 576, 603, 410 | 423, 623, 564, 360 | 428, 441, 373, 287 | 291, 287, 309, 256 | 1.71 | 1.39 | 0.9, **missed** |
| 128 MiB and a state; 2 of 2 | 219, 151, 206, 161 | 150, 191, 144, 108 | 133, 166, 103, 91 | 149, 194, 166, 140 | 0.93 | 0.75 | 0.8, met |
| 16 MiB; 4 of 1 | 49, 45, 44, 35 | 34, 43, 38, 27 | 24, 38, 30, 24 | 25, 40, 29, 25 | 1.35 | 1.01 | |

| an agent's core-seconds for a GB | 993e3f0c | 169f3958 | no log |
| --- | --- | --- | --- |
| 256 MiB; 2 of 2 | 4.3, 3.0, 4.0, 2.8 | 3.4, 3.2, 2.8, 2.7 | 2.3, 2.4, 2.3, 1.6 |
| 256 MiB; 4 of 1 | 3.6, 3.9, 4.0, 2.8 | 2.8, 4.1, 3.7, 2.4 | 2.8, 2.9, 2.5, 1.9 |
| 128 MiB and a state; 2 of 2 | 4.1, 2.9, 3.9, 3.3 | 3.0, 3.8, 2.9, 2.2 | 2.3, 2.8, 1.9, 1.6 |
| 16 MiB; 4 of 1 | 4.8, 4.4, 4.2, 3.5 | 3.3, 4.2, 3.7, 2.6 | 2.1, 3.4, 2.7, 2.2 |

**No regression shows.** The new build was quicker in 13 of 16 pairs, and its medians are 11 to 20% lower. But one build's runs differ by up to 1.8 times, which is more than that gain, and more than the loss in the first comparison.
The cores waited at most 1.4 s for their host in a turn, so that is not the cause. We suppose that other tenants shared the memory's bandwidth. Four hosts were much slower than in the first comparison under both builds, while Gloo was not. [A later profile](large-step-profile.md#why-runs-vary) found one cause.

## A lone member's tensors
An owner made a wide copy of each narrow partial, and then summed the copies. Now one loop takes tensors, partials and lone members' tensors in any mixture. A lone member's term is multiplied twice, as it was in two passes, so no bit changes.
So a lone member's f32 needs no sum on its own host either, and is sent from its arena. That alone took four hosts of one from 382, 412 and 396 ms to 361, 360 and 363.

The price is a race. After an abort the worker writes the arena again, while a chunk may still be queued, and a peer that has not heard of the abort could hand a wrong sum to a worker.

| option | verdict |
| --- | --- |
| Tell the worker of the abort only once the chunks have gone | A stalled peer would hold up the next attempt. |
| Check before each write | The arena can change during the write. |
| Check afterwards, and hang up | TLS can't take records back, and a closed link counts against a healthy peer. |
| **End the chunk with a byte that says whether the attempt was still open after the last read** | Chosen. The socket is corked meanwhile, so the byte costs no system call. Without TLS the chunk is copied, since its checksum comes first. |

An owner also reads its own part late, so a merge is dropped unless its attempt is still open afterwards. `crates/agent/src/collective/lanes/tests.rs` sets up both races, and each test fails without its check.

## The encryption
rustls 0.23 copies a byte once on the way out and three times on the way in. `memmove` is 17% of the lanes' time, about as much as AES.

| option | result |
| --- | --- |
| Its unbuffered interface | Read, and not built. It saves one copy on the way in and adds one on the way out. |
| rustls 0.24, which decrypts in place and saves two copies | Built, in the commit `25a9bf82`. **No gain:** 361, 361 and 352 ms against 361, 360 and 363 for four hosts, and 200, 192 and 235 against 230, 173 and 221 for two. It is also a prerelease, whose newest version did not compile with its own providers. |
| AWS-LC where there is AVX-512 | Chosen, for the cipher only. On the Xeon it ran at 10.5 GB/s against ring's 6.7, and took a prototype's step from 345 to 299 ms. On the Zen 3 it runs at 4.1 against 7.3, so the choice is made at run time. **It was not timed in this form.** It adds 80 core-seconds to a build, and needs only a C compiler. A small program with it built for glibc 2.28 as the wheel does, with its AVX-512 code. |

We had expected a tenth from 0.24. We suppose that a copy within the cache is nearly free, and that the time goes to the first touch of each new chunk, whichever pass makes it. No counter was read. Chunks that stay in the cache are the next thing to try.

## Copies beside a store
A byte went to the store and to `--copies` disks. Now one disk caches a part of the log. With four hosts, the agents' time outside the lanes fell from 2.6 to 1.7 core-seconds for each GB.

One copy of a snapshot failed. Scripts of the simulator then lost a whole job that had survived: its store is lost, and one host of three stays away. A kept step has no other source for a repair either. So snapshots are cached as before.

## Not done
| pass | why it stays |
| --- | --- |
| The second checksum of a saved piece | It is about 1% of the time with four hosts, and less with more, since they share the saving. It has another seed than the shard's hash, so it would take a new kind of record, which the earlier release of a job in format 4 could not read. |
| Summing straight into the chunk | A prototype gained nothing, and needed `unsafe`. |

## More cores, and S3's rate
A host may run 256 lanes, and gets a thread for uploads and downloads for each 16 cores. **Neither was timed,** since we had 32 cores.

S3 takes 3,500 puts and deletions a second under one prefix until it splits that. 512 hosts each put a part of every segment, up to ten times a second. A segment is now spread over as many hosts as 800 puts a second allow, unless its parts would exceed 16 MiB.
The real job then makes 950 puts a second for the log and 240 for snapshots, and as many deletions. That is arithmetic, and no bucket was used. Snapshots of a small state that are taken back to back are bounded in the same way, or they would make 2,560 puts a second.
