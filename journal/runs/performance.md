# Measurements up to 759261fb

Every run up to the first release, as it was recorded then. [docs/performance.md](../../docs/performance.md) has the current figures.

## Current figures
512 workers on a quiet 32-core machine, with TLS and fresh seeds. A figure is the **median / worst** of three runs, and every run
passed the checker. **The goodput targets are missed.** Goodput depends on the stand-in's clock ([journal/checker.md](../checker.md)):

- The **strict** clock (`cc62c5b`) charges the runtime for all the time in its calls, even a wait for a core behind other stand-ins.
- The **run-queue** clock (`2336f25`, the present one) counts that wait as compute. It also excuses waits that the runtime's own threads cause.
- The clock of `90eb60a`, the first version, is more lenient than either: it ran on from `apply` to the last `submit`.

| workload | run | target | `90eb60a` | strict | run-queue | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| lumenfold: goodput | 180 s | 0.94 | 0.915 / 0.914 | 0.768 / 0.767 | not run | **missed** |
| lumenfold-s3: goodput | 180 s | 0.94 | | not run | 0.906 / 0.904 | **missed** |
| lumenfold-s3: commit lag p99, s | 180 s | 1.5 | | | 0.65 / 0.66 | within it, on one clock |
| lumenfold-s3: puts a second | 180 s | 40 | | | 21.1 / 21.1 | within it, on one clock |
| lumenfold-s3: leader's cores | 180 s | 0.25 | | | 0.129 / 0.129 | within it, on one clock |
| reloads, and healthy workers removed, in those runs | 180 s | none | | none | none | met |
| calm: goodput, in units of 0.02 | 15 s | 0.96 | 0.92 / 0.92 | 0.76 / 0.76 | 0.92 / 0.92 | **missed** |
| calm: median step, ms | 15 s | | 321 / 322 | 387 / 393 | 321 / 321 | |
| the same, shuffled and 5% skipped | 6 s | | not run | | 374 / 375 | |
| the same, with the slow store and `finish = "commit"` | 6 s | | | | 494 / 522 | |
| negotiation: million reports/s | 5 s | 6 | 10.4 / 10.3 | 10.9 / 10.0 | | met |

Beyond its 300 ms of compute, a calm step waits about 10 ms for the slowest worker (jitter explains 6) and 11 ms for the last round.
The longest stall in lumenfold-s3 was 0.38 s.

**Since those runs,** snapshots are proved, and the leader looks each part of the log up in the store before it commits it
([journal/copies.md](../copies.md)). Three runs of 60 s of lumenfold-s3 for each commit, in turns and on the run-queue clock,
show no change in goodput, and a longer commit lag. The machine's host was busy during the first three of the six runs.

| lumenfold-s3, 60 s | `41f3ca2` | `29f918c` |
| --- | --- | --- |
| goodput, in the order of the runs | 0.869, 0.894, 0.915 | 0.899, 0.909, 0.904 |
| commit lag p50, s | 0.31 / 0.32 | 0.63 / 0.63 |
| commit lag p99, s | 0.65 / 0.68 | 0.96 / 0.97 |
| requests to the store a second; of those, puts | 25; 20 | 43; 21 |
| leader's cores | 0.136 / 0.140 | 0.142 / 0.144 |

The later fixes of saved data were timed in the same way, with runs of 45 s. The machine's host was busy in all but the first run, and goodput followed that, so a
change of a point or two would not show.

| lumenfold-s3, 45 s, in the order of the runs | `d5c2965` | `6213776` |
| --- | --- | --- |
| goodput | 0.912, 0.705, 0.906 | 0.853, 0.892, 0.913 |
| median step, ms | 322, 389, 324 | 339, 325, 323 |
| median time to admit a joiner, s | 0.91, 0.97, 1.08 | 1.19, 0.94, 1.38 |
| seconds for which the cores waited for the host | 21, 527, 202 | 383, 189, 155 |

**The fixes since `17b4704`** were timed in the same way, with runs of 60 s on a machine of its own. They show no change in goodput, and about half a core more
for the runtime. Every run passed the checker, and removed no healthy worker. `2cfbe91` has most of those fixes, the hashes of the state among them.
The stand-in's state has 12 MiB, so these runs don't show [what hashing a state of 15.8 GB costs](costs-of-the-fixes.md#costs-in-time-and-room).

| lumenfold-s3, 60 s, in the order of the runs | `17b4704` | `2cfbe91` |
| --- | --- | --- |
| goodput | 0.893, 0.904, 0.909 | 0.888, 0.904, 0.903 |
| median step, ms | 324, 323, 323 | 324, 322, 324 |
| commit lag p99, s | 0.97, 0.96, 0.70 | 0.83, 0.96, 0.95 |
| median time to admit a joiner, s | 1.30, 1.23, 0.94 | 1.58, 0.92, 1.27 |
| cores that the runtime used | 5.8, 6.0, 5.8 | 6.7, 6.4, 6.4 |
| seconds for which the cores waited for the host | 161, 36, 35 | 102, 11, 79 |

Later fixes keep a result from the loop [until all of it has been hashed](../bugs/303-503-loop-changes-the-state.md). These runs were made in the same way, each beside `17b4704`.

| lumenfold-s3, 60 s | `17b4704` | the later commit | share of CPU time that the host took |
| --- | --- | --- | --- |
| `91a4eb2`: every member waits for the others' hashes | 0.833, 0.868, 0.824 | 0.633, 0.624, 0.634 | 11 to 22% |
| a draft in which each member hashes all of a small state, and doesn't wait | 0.909, 0.914, 0.909 | 0.868, 0.858, 0.853 | up to 2% |
| `a3908e1`, which has that rule, in runs of 90 s | 0.881, 0.891, 0.902 | 0.781, 0.834, 0.852 | up to 11% |
| `be907a1`, in whole runs of 180 s | 0.901, 0.901, 0.901 | 0.850, 0.852, 0.860 | up to 1% |
| `9b1c4605` | 0.893, 0.893, 0.903 | 0.828, 0.828, 0.858 | 3 to 9% |
| `ed0920dd`, in whole runs of 180 s | 0.905, 0.911, 0.908 | 0.857, 0.866, 0.847 | up to 3% |
| `6d9740dc`, in whole runs of 180 s | 0.906, 0.899, 0.903 | 0.846, 0.830, 0.836 | up to 0.2% |

The stand-in's state is small, so the present code runs as in the last five rows. **A state of over 32 MiB takes the wait of the first row.** Much of its cost here comes from 512 workers
that share 32 cores, and so end `apply` far apart. It has not been measured with a core for each worker.

No run broke a promise or removed a healthy worker. In the first run of `a3908e1` the pause of 30 s cost two epochs. The other two ended before the reason for their last epoch was
sampled, so `benchmarks/figures/verdicts.py` gave no verdict in their favour. It had counted one epoch for the pause in each.
In all three runs of `be907a1`, of `ed0920dd` and of `6d9740dc`, both pauses that ended cost two epochs, and the one that outlasted the run cost one.
The runs of `ed0920dd` took a fifth more CPU time than those of `17b4704`, and admitted a joiner in 1.5 to 1.8 s instead of 0.9 to 1.0 s.
Those of `6d9740dc` took 15% more, and admitted one in 1.4 to 1.7 s instead of 1.0 to 1.1 s. The fixes after `6d9740dc` have not been measured.

Not yet measured: the gap between lumenfold and lumenfold-s3 on one clock, shuffled lumenfold, grey on a quiet machine, fixed-batch, spot-trace, stalls
by kind, the peers, any run on VMs, and the Python stand-in, which still has the strict clock.

## The real size, on one machine
`benchmarks/full_size` runs 400 tensors, 5.26 GB a step and 15.8 GB of state on one host without a store. It kills a worker, waits until its
successor has a receipt, kills every process, and runs the job again to its end. Each worker compares every element of its state with a computation from
the sample numbers alone, at its first step and at its end, and so does the script with an export.

```
PYTHONPATH=benchmarks .venv/bin/python -m full_size out/full-size --memory-gb 85 --workers 1
PYTHONPATH=benchmarks .venv/bin/python -m full_size out/two-workers --memory-gb 85 --scale 0.85
```

**The whole size passed with one worker. With two it had to be scaled down to 85%,** to stay within 85 GB of memory. The machine was shared, and had about 25 GB
of disk to spare, so the job's disk was a loop device on a btrfs that compresses. The model's values repeat every 1,021 elements, and shrink some thirty times.
Compression needs zstd, a loop device without direct I/O, and an image that was formatted elsewhere and then copied in.
With loads of three times the 32 cores, the times say little about speed.

| | one worker, `8162577` | one worker, `f94d6d0` | two workers, before `f94d6d0` \* |
| --- | --- | --- | --- |
| a step; the state, GB | 5.26; 15.78 | 5.26; 15.78 | 4.47; 13.41 |
| wrong elements | 0 of 3,945,000,168, in 5 checks | 0 of 3,945,000,168, in 5 checks | 0 of 3,353,250,216, in 8 checks |
| from the start to the first receipt, s | 194 | 118 | 103 |
| from a worker's kill to its successor's first receipt, s | 138 | 120 | 116 |
| from the restart to the first step on offer; from there to its receipt, s | 125; 35 | 108; 27 | 132; 23 |
| snapshots given up | not counted | 1, whose only worker was killed | 0 |
| the export, s | 135 | 94 | 123 |
| memory; disk before the export, GB | 48; 90 | 48; 74 | 84; 83 |
| load | 99 | 93 | 87 |

\* `f80ceeb` with the three fixes named on this page, and with a fix for tight disks in place of which `62ee642` was kept.

After the restart, both jobs with one worker committed four steps on their old snapshot, and no job said that a copy was lacking. No worker was removed for being late.
The 90 GB of `8162577` are the size of three snapshots and all eight steps. The killed worker's successor had loaded the first snapshot, and what a learner has held is released only by the next one.
On `005b9ed6` the whole size passed once more with one worker, at a load of 150, with no wrong element in 5 checks. The first receipt took 295 s, and that of the killed worker's successor 283 s.
After the restart, the first step was on offer in 145 s, and its receipt came 38 s later. The export took 128 s. The run used at most 44 GB of memory and 105 GB of disk.
The run with two workers has not been repeated on later code. Several hosts, a store and a power loss have not run at this size.

These are all the other runs. "Fixed" means with the fix for [a long copy](../bugs/long-copy-gives-a-snapshot-up.md) and [the one for restarts](../bugs/commits-wait-after-a-restart.md). Each had two workers, but for those of `8162577`, which had one.

| code | scale; the job's disk, GB | load | outcome |
| --- | --- | --- | --- |
| `05eda2c` | 0.02; 5 | 92 | Passed. |
| `05eda2c` | 1; 40 | 71 | **The first snapshot was given up twice.** Stopped by hand after 114 s. |
| `05eda2c`, fixed | 1; 40 | 134 | Stopped by the script in step 2, since the machine's disk was nearly full. |
| the same | 0.1; 4.05 | 119 | **The disk filled at step 5, and the job waited** until it was stopped. It held 2.5 states, and [the manual](../../docs/sizing.md#room) asks for over 4. |
| the same | 0.05; 2.72 | 128 | **The same after the restart,** with room for 3.4 states. |
| the same | 0.05; 3.26 | 134 | Passed, with room for 4.1 states. |
| the same | 1; 120 | 99 | Stopped by hand in step 1, since the file system did not compress. |
| the same | 1; 120 | 74 | Stopped by the script at 85 GB of memory, while the killed worker's successor caught up. |
| an earlier build | 0.85; 120 | 190 | Stopped by hand after 5 s, since its build had not ended. |
| `8162577` | 1; 120 | 97 | Stopped after the first receipt, at 22 GB of real disk. The job wrote straight to the btrfs, which did not compress its direct writes. |
| `8162577` | 1; 120 | about 140 | Stopped by hand during the first snapshot. The image had been formatted on the btrfs, which did not compress it. |

### Heavy and its disks
For heavy's state of 3 GiB, [the manual](../../docs/sizing.md#room) asks for 12 GiB a host, and 1 GiB for each step that is committed while a snapshot is saved.
A learner may hold up to 18 GiB more, which a full disk drops. **With room to spare, a host still took 18.6 GiB (20 GB)** once learners had held the log, and
12 to 13 GiB before that. **With disks of 14 GiB the drill passed too:** two of them filled once, a snapshot was given up, and the job went on.
That run had only 8 steps in its 120 s, since the drill got few cores. The disks were tmpfs, but for the joiner's at the whole size.

| code | the drill | load | outcome | most on one host, GiB |
| --- | --- | --- | --- | --- |
| `05eda2c`, fixed | half the bytes | 130 | Passed, with goodput 0.69. The log was [two steps too long](../bugs/log-keeps-two-more-steps.md). | 8.2 |
| the same | two hosts on 38 GB | 142 | **Stopped at 114 s,** since those two had nearly filled it. Its agents waited for a core six times as long as they ran. | 17.9 |
| as under \* | two hosts on 42 GB, one on 19 | 69 | Passed, with goodput 0.67. | 18.6 |
| `f94d6d0` | each host on 14 GiB | 147 | Passed, with goodput 0.21. | 14.0 |
| `8162577` | each host on 20 GiB | 109 | Passed, with goodput 0.25. It had only 10 steps, so it says little about the disks of a long run. | 13.3 |
| `e19c57c` | each host on 14 GiB | 164 | **Stopped without a verdict** 24 s after its 120 s, since the machine ran short of disk. It had no violation until then, and goodput 0.12. Two disks filled once, and one step waited over 40 s for a snapshot to free the log. The job then went on. | 14.0 |

No healthy worker was removed in the runs that passed. What a learner has held is released only by the next snapshot, and the files are then kept for reuse until the disk is full.

### The verdicts of a drill
`benchmarks/figures/verdicts.py` prints a drill's violations, the healthy workers that it removed, and the epochs that each pause cost.

```
.venv/bin/instep drill workloads/lumenfold-s3.toml --out out/s3; python3 benchmarks/figures/verdicts.py out/s3
.venv/bin/instep drill workloads/grey.toml --out out/grey; python3 benchmarks/figures/verdicts.py out/grey --allow-removals
```

| code | with 4 workers a host, unless it is whole | load | violations | healthy workers removed | epochs of each pause |
| --- | --- | --- | --- | --- | --- |
| `05eda2c`, fixed | lumenfold-s3, 6 hosts, 100 s | about 140 | 0 | 0 | 1; its host vanished |
| `f94d6d0` | lumenfold-s3, 8 hosts, 120 s | up to 130 | 0 | 0 | 2, and 1 for a pause that outlasted the run |
| `f94d6d0` | grey, 8 hosts, 120 s | up to 130 | 0 | 112, in a workload that cuts hosts off for 0.8 s | |
| `be907a1` | lumenfold-s3, whole, three runs | nothing else ran | 0 | 0 | 2, 2, and 1 for a pause that outlasted the run |
| `be907a1` | grey, whole | up to 95 | 0 | 368, in 23 such cuts | |
| `8162577` | grey, whole | 203, and up to 228 | 0 | 368, in 23 such cuts | |

In the last run the machine was so overloaded that the goodput was 0.20, and the leader changed 18 times although no fault was aimed at a coordinator.
The likely cause is that the leader did not get a core within the second after which a standby takes over. That was not confirmed on a quiet machine.

## The first version
**Everything below was measured on the first version,** `90eb60a` or the commits named that led to it, against its own targets.

The main job, 512 workers under churn, has goodput 0.90 to 0.92 on one machine, where the target is 0.90. On 32 VMs it has
0.895, and 0.71 where their network was slow. Clearly missed: the calm job, shuffled order, the spot trace, joins and memory with
large tensors, three times the best peer, and the speed of wide and huge. Fleets of 512 and 1,000 machines were not run.

These figures date from before TLS was on by default. To repeat them, give the drill `--no-tls`.

## On one machine
Measured at `4956a6c` on 32-core AMD EPYC VMs with 125 GiB, with saving on and fresh seeds. Every run passed the checker but
those named under [Large tensors](#large-tensors). A figure is the **median / worst** of three runs, unless it says otherwise.
`baseline` is the first version that ran ([journal/baseline.md](../baseline.md)), and took turns on the same VM.

**The VMs' hosts were busy:** the cores spent 1 to 6% of the time waiting for the host in the first seven rows, 21% in the
ten-minute run, and 4 to 15% in the rest. No run was left out for that. Goodput moves in units of 0.005 in a run of 60 s.

| workload | run | target | `baseline` | now | verdict |
| --- | --- | --- | --- | --- | --- |
| lumenfold: goodput | 180 s | 0.90 | 0.865 / 0.850 | 0.900 / 0.887 | at the line |
| lumenfold: leader's cores | 180 s | under 0.25 | 0.135 / 0.136 | 0.151 / 0.152 | met |
| lumenfold, Python stand-in | 60 s | within 0.02 | | 0.879 / 0.834 | **missed**, narrowly |
| lumenfold as 64 hosts of 8 | 60 s | 0.88 | | 0.874 / 0.864 | **missed** |
| lumenfold, shuffled and 5% skipped | 60 s | 0.88 | | 0.794 / 0.784 | **missed** |
| calm: goodput | 40 s | 0.94 | | 0.922 / 0.915 | **missed** |
| calm: p99 step over the median | 40 s | 1.15 | | 1.10 / 1.22 | met in the median |
| calm: resizes in 10 minutes | 600 s | none | | none (one run; goodput 0.891) | met |
| negotiation: million reports/s | 4 s | 6 | 7.8 / 7.3 | 6.2 / 5.0 | met in the median; **slower than `baseline`** |
| negotiation: leader's cores | 4 s | under 1 | 0.34 / 0.34 | 0.31 / 0.32 | met |
| flat-out, 128 workers: steps/s | 4 s | see [Peers](#peers) | 10.5 / 10.0 | 11.7 / 10.7 | |
| flat-out, 512 workers: steps/s | 4 s | the same | 3.2 / 3.0 | 3.2 / 3.0 | |
| spot trace: goodput | 228 s | 0.88 | | 0.853 / 0.822 | **missed** |

### Stalls at 512 workers
In seconds, from one run for each kind, with a fault every 3 to 6 s. A stall is the longest gap in a window of 6 s, so
neighbouring samples often share one: they are not independent, and can only look longer.

| fault | samples | target | now | verdict |
| --- | --- | --- | --- | --- |
| a host killed | 31 | 0.1 / 0.3 | 0.137 / 0.342 | **missed** |
| a host vanishes | 31 | 0.35 / 1 | 0.286 / 0.394 | met |
| a worker paused | 31 | 0.35 / 1 | 0.279 / 0.375 | met |
| a host joins | 31 | 0.05 / 0.15 | 0.046 / 0.124 | met |
| a host gets notice | 31 | 0.05 / 0.15 | 0.054 / 0.124 | **missed** |
| the leader vanishes | 31 | 1 / 2 | 0.610 / 1.279 | met |
| half the fleet vanishes | 31 | 1 / 2 | 0.286 / 0.880 | met |
| a joiner's start to its first step, in the lumenfold runs | 608 | 2 | 0.56 / 1.31 | met |
| the same, with half the fleet returning every 5 s | 7,384 | 2 | 2.88 / 5.39 | **missed** |
| a blackout, its 1 s without power included (at `261fdaf`) | 3 | 5 after power | 2.70 / 2.75 | met |

The run of kills was slow throughout, with a median step of 464 ms; we did not separate the busy host's share. At `261fdaf`,
faults further apart gave 0.015 / 0.097 for 9 kills and 0.005 / 0.007 for 6 notices.

### The final code, on a quieter machine
At `9fd8127`, on a 32-core Intel VM that also ran the [soak](hardening.md#the-soak). Only the first and last rows have three runs.

| workload | run | figure | target |
| --- | --- | --- | --- |
| lumenfold | 180 s | 0.920 / 0.915, the leader at 0.11 core | met |
| Python stand-in; 64 hosts of 8 | 60 s | 0.914; 0.910 | met in that run |
| calm | 60 s | 0.930 | **missed** |
| stalls of 31 kills; joins; notices, s | 98 s | 0.022 / 0.106; 0.007 / 0.014; 0.007 / 0.014 | met |
| negotiation, million reports/s | 4 s | 9.9 / 9.7; `baseline`, in turns, 9.4 / 9.1 | met |

### Large tensors
Heavy ran three times at `9fd8127` on that Intel VM. The first run was **stopped after 101 s because it had nearly filled 56 GB of
disk**; the other two had more, and passed. That disk writes about 1.2 GB/s, so the floor for two or three hosts' log is 1.8 to 2.7 s.

| heavy | target | the three runs | verdict |
| --- | --- | --- | --- |
| mean time beyond compute, s | 1.5 x the floor | 0.9, 1.3, 1.1 (the median step: 0.3) | met |
| a join's stall, s | 0.25 | 0.29, 2.64, 1.58 | **missed** |
| agents' sampled RSS, GiB | 15 | 13.8, 14.6, 15.0 | **missed**: it leaves out slices not yet written |
| goodput; a kill's stall, s | | 0.65, 0.61, 0.62; 5.5, 7.8, 7.0 | |

Joiners took 22 to 42 s, and no healthy worker was removed. [journal/large-steps.md](../large-steps.md) says where the time goes.

On the AMD VMs, the floors for 1 GiB are 0.07 s to copy, 0.49 s over one loopback TCP stream, and
0.68 s to write and sync.

- **Heavy** (120 s) was stopped after 170 s, with no report; on the Intel VM its start and end make it longer than that. A run at `261fdaf`, took
  2.66 s a step beyond compute, stalled 4.1 s for a join, held 16.4 GiB in agents against 15, and removed one healthy worker.
- **5.26 GB with 15.8 GB of state,** on one host of two workers with 20 s of compute, **failed**: it nearly filled 77 GB of
  disk by its third step. The first commit came after 75 s. All three results were right to the bit, the one timed step took
  20.49 s, and the agent's sampled RSS peaked at 14.9 GiB. One host uses no network, and no join was tried.

### Where the time goes
The mean step in milliseconds, from the run with the median goodput.

| run | delivery | restarts | compute | stragglers | last round, sync and commit |
| --- | --- | --- | --- | --- | --- |
| calm | 2 | 2 | 299 | 10 | 12 |
| lumenfold | 2 | 1 | 299 | 11 | 20 |
| Python stand-in | 2 | 4 | 297 | 11 | 25 |
| 64 hosts of 8 | 2 | 1 | 299 | 15 | 25 |
| shuffled and skipped | 2 | 1 | 299 | 13 | 62 |
| spot trace | 1 | 1 | 300 | 9 | 31 |

- **Calm** needs a step of 319.1 ms and has a median of 324. Of the time beyond compute, 6 ms are the workload's jitter.
- **64 hosts:** twice the agents share the same cores and disk, and use 6.8 cores instead of 4.7.
- **Shuffled:** hardly a tensor is ready everywhere before compute ends, so little of the exchange hides behind it.
- **The spot trace** has a median step of 323 ms, and some 160 epochs in 228 s. Its run on the quietest host scored 0.880.

### From 8 to 2,048 workers
![Step time and leader load against workers](scaling.svg)

No faults, 1 MiB a step, runs of 4 or 5 s; dots are runs. The fleets are 4 x 2, 8 x 4, 8 x 16, 32 x 16 and 128 x 16.
At 2,048 there are 64 workers to a core, and most of the extra time is waiting for the last of them, so that point is not
what 128 machines would do. Those runs had 7, 1 and 8 epochs, with no healthy worker removed; we did not look into why.

The design's trade-offs, a slow store among them, are in [journal/trade-offs.md](../trade-offs.md).

### To reproduce
The runner prints each seed that it draws.

```
make build tools
export PATH=$PWD/.tools/bin:$PATH PYTHONPATH=benchmarks
python3 -m figures lumenfold calm:40 64-hosts:60 shuffled:60 python:60               # three times
python3 -m figures negotiation flat-128 flat-512 scale-{8,32,128,512}:4 scale-2048   # three times
python3 -m figures --program PATH/TO/BASELINE/.venv/bin/instep lumenfold negotiation flat-128 flat-512
python3 -m figures kills vanishes pauses joins leaders halves calm:600 heavy stalls  # as root for the blackout
.venv/bin/instep drill workloads/heavy.toml --duration 45 --set 'fault=[]' --set fleet.hosts=1 \
    --set model.bytes=5260000000 --set step.compute_ms=20000
python3 benchmarks/figures/plot.py                                                   # from the figures written in it
```

The spot trace is lumenfold on 32 hosts of 8, whose only fault replays eleven hours of a real AWS p3 fleet
180 times faster. Its data is not in this repository; [drill.md](../../docs/drill.md) says how to replay a trace of your own.

## On many machines

Shared VMs joined by tunnels, 2 ms apart, with three control machines and an S3 server (`s3s-fs`, in memory). Their speed
varies from one set of machines to the next, and with their neighbours. Every run here passed the checker.

### 32 four-core VMs
At `4956a6c`; median / worst of three. Bare TCP took 6 ms for the last round's bytes on a like set of machines.

| workload | run | target | `baseline` | now | verdict |
| --- | --- | --- | --- | --- | --- |
| lumenfold: goodput | 180 s | 0.90 | 0.741 (one run of 90 s) | 0.895 / 0.888 | **missed**, by 0.005 |
| lumenfold: leader's cores | | under 0.25 | 0.08 | 0.11 / 0.12 | met |
| lumenfold: healthy workers removed | | | 0 | 0 / 16 (one host) | |
| a joiner admitted, median / worst of 576 | | 2 s | 0.77 / 0.95 | 0.66 / 1.05 | met |
| calm: goodput | 45 s | 0.94 | | 0.907 / 0.907 | **missed** |
| calm: p99 step over the median | | 1.15 | | 1.10 / 1.10 | met |
| calm: resizes | | none | | none | met |

A calm step takes 324 to 330 ms: 306 until the first host is done, 4 until the last is, 11 to 13 for the last round and
its put, and 4 to 6 for etcd. 0.94 would leave 9 ms for the last two, which are five or six trips across the network.
The Python stand-in was not run here.

| stall, s | samples | target | median / worst | verdict |
| --- | --- | --- | --- | --- |
| a host killed * | 31 | 0.1 / 0.3 | 0.04 / 0.13 | met |
| a host vanishes * | 31 | 0.35 / 1 | 0.23 / 0.34 | met |
| a worker paused * | 30 | 0.35 / 1 | 0.30 / 0.36 | met |
| a host joins; gets notice * | 31; 30 | 0.05 / 0.15 | 0.06 / 0.49; 0.05 / 0.49 | **missed** |
| the leader vanishes | 30 | 1 / 2 | 0.70 / 1.31 | met |
| half the fleet vanishes | 30 | 1 / 2 | 0.17 / 0.29 | met |

\* On another set of machines, with a build from just before `4956a6c`. Their network was slowing down: the run of joins had a
median step of 341 ms, and a stall is the worst step within six seconds, whatever its cause. That build then gave 0.876 on
lumenfold and 0.867 on calm, against 0.899 and 0.920 in shorter runs a quarter of an hour before.

**On a slow network the figures are far lower.** On a third set, bare TCP took 28 ms for the last round's bytes, not 6. There
`9fd8127` gave 0.711 on lumenfold (120 s), and stalls of 0.08 / 0.30 s for 31 joins. Calm runs of 15 s, one after another,
gave 0.76 for it, 0.74 for `4956a6c` and 0.70 for `baseline`; two levels, or a last round in one shard, were no better.
Blackouts on such machines have not been repeated since recovery was rewritten ([verification.md](verification.md#what-was-not-checked)).

### More machines
A set of 128 four-core VMs could not be had, so huge ran its 2,048 workers as 64 hosts of 32: three runs of 55 s at `9fd8127`.

| huge on 64 four-core VMs | target | median / worst | verdict |
| --- | --- | --- | --- |
| goodput | 0.88 on 128 | 0.796 / 0.790 | **missed** |
| the leader's cores; healthy workers removed | | 0.23 / 0.23; 0 | |

A step takes 372 ms: 309 until the first host is done, 16 until the last is, 39 for the last round and 5 for etcd. These
were slow machines, on which bare TCP took 24 ms for the last round's 112 KiB.

On 192 one-core VMs, wide ran three times for 25 to 30 s, with builds close to `4956a6c` that report as seldom as it does now.

| | target | median / worst of three | verdict |
| --- | --- | --- | --- |
| violations; healthy workers removed; epochs | none; no storm | 0; 0; 4 or 5 | met |
| the leader's cores | under 1 | 0.13 / 0.14 | met |
| time beyond compute | 1.5 x bare TCP, which took 36 ms for 1 MiB | 177 / 238 ms | **missed** |
| goodput | | 0.505 / 0.481 | |

Of a step of 464 ms, 313 pass until the first host is done, 32 until the last is, 95 in two rounds and 7 in etcd. These machines
were slow at every message: one round of 112 KiB took bare TCP 24 ms, and variants of ours with more rounds were slower
still ([journal/rounds.md](../rounds.md)). An earlier, quicker set of machines had a median step of 345 ms.

**Wide at 512 and 1,000 machines was not run.** 132 machines were refused when we asked, and we did not ask for more.

To reproduce, run the workloads as [drill.md](../../workloads/README.md#on-many-machines) says, 25 s apart and on different ports, and
`benchmarks/floor.rs` for bare TCP.

## Peers

Side by side and in turns on one 32-core Intel VM, at `7131ee4`, with about two cores busy with other work. Medians of three,
with the worst in brackets. Every runtime does the same generating and applying; only instep saves anything.
[benchmarks/peers](../../benchmarks/peers/README.md) says what favours whom.

| flat-out, steps/s | 128 workers | 512 workers |
| --- | ---: | ---: |
| instep | 16.4 (15.5) | 5.3 (5.3) |
| instep, one worker a host | 6.4 (6.3) | not run |
| PyTorch on Gloo under torchrun, two levels by hand: the best elastic peer | 7.4 (7.3) | 2.1 (2.1) |
| Open MPI over TCP | 6.4 (5.5) | 1.4 (1.1) |
| Open MPI on shared memory | 9.4 (8.3) | not run |

instep is ahead of Open MPI over TCP, and 2.2 and 2.5 times the best elastic peer: **the target of 3 times is missed.** Some
48 ms of a 68 ms step at 128 workers (measured on the AMD machine) is the workers' own applying and generating, which is
bound by memory and the same for every runtime. With one worker a host, instep loses to Gloo and only ties Open MPI. In
earlier runs on this machine under other load, Open MPI reached 15 steps/s over TCP and 17 on shared memory at 128 workers,
and 4.0 over TCP at 512, so its figures above may flatter us. DDP, torchft and Horovod were slower than the Gloo row in
those runs ([journal/peers.md](../peers.md)).

| 32 workers, 300 ms of compute; a 30 s pause, a kill and a silent loss in 45 s | goodput | stall, s |
| --- | ---: | ---: |
| instep | 0.94 (0.93) | 0.01 (0.24) |
| torchft | 0.70 (0.69) | 0.67 (1.67) |
| PyTorch DDP under torchrun | 0.35 (0.33) | 4.85 (7.51) |

DDP's undisturbed run scored 0.45; its other two shared the machine with heavier load. Horovod scored 0.04 in one earlier
run. PCCL is not in a package registry, and was not run.

```
make bench ARGS="--workloads flat-out --sizes 128,512 --runtimes instep,instep-wide,gloo-two-level,mpi-tcp,mpi-shm"
make bench ARGS="--workloads mixed --runtimes instep,ddp,torchft"
```

## A budget for Lumenfold's real size
5.26 GB of gradients, 15.8 GB of state, 64 hosts of 8 workers, 3 steps a second. **Only [one host](#the-real-size-on-one-machine) has run at this size.**

| cost | figure | source |
| --- | --- | --- |
| negotiation | 614,000 reports/s, of 6.2 million possible; it does not grow with bytes | measured |
| the leader | 0.21 core for 64 hosts of 8; it carries no tensor bytes | measured at 4 MiB |
| network, a host, each way | 2 x 63/64 x 5.26 = 10.4 GB a step, or 249 Gbit/s | arithmetic |
| the same, as time | 0.21 s a step at 400 Gbit/s, 0.83 s at 100, 3.3 s at 25 | arithmetic |
| summing inside a host | reads 8 x 5.26 = 42 GB a step, or 126 GB/s | arithmetic |
| the log, three copies | 3 x 5.26 / 64 = 0.25 GB a host a step, or 0.74 GB/s; 137 ms at 1.8 GB/s | arithmetic; the disk's speed is measured |
| a store | 15.8 GB/s from all hosts together; its latency is added to every step | arithmetic; the latency's effect is measured |
| a snapshot, three copies | 0.74 GB a host; 0.4 s of that disk | arithmetic |
| a joining host | 15.8 GB (1.3 s at 100 Gbit/s), then a log that grows by 126 Gbit/s | arithmetic |
| memory, a host | (8 + 3) x 5.26 = 58 GB by design; fleets of two or three hosts need more | arithmetic |

The control plane has room at this size. The data plane, TCP and sums on the CPU, does not: three steps a second need
RDMA or NCCL, which are not built. Our largest run on several hosts, 1.07 GB a step with all hosts sharing one disk, spent 1.1 s a step
beyond compute. In proportion that is 5.4 s for 5.26 GB, though 64 hosts would each log a twentieth as much of a step.

## The main job before lanes and early release
Three runs of 40 s of lumenfold-s3.toml on 32 cores had a goodput of 0.877, 0.877 and 0.764, and admitted a joiner after 1.2, 1.2 and 1.4 s. The hypervisor took much CPU time from the third.
