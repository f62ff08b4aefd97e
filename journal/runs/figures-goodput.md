# The figures for goodput, and what stands in the way

## The final runs
These are of 42e575e1, in turns with the release 759261fb, on a Zen 3 (AMD EPYC) with 32 cores. Each is `instep drill NAME.toml --duration SECONDS --seed SEED`, with the fresh seeds 52001 to 52003,
and is shorter than its workload file says. All 21 runs passed the checker, and no healthy worker was removed or reloaded. A later change to `worker/heap.rs` was not timed.

**The machine was not quiet.** Other tenants took up to 23% of its processor time, and the figures follow that more than the code. [The runs of dc849196](#the-runs-of-dc849196) were quieter.

| what | aim | 42e575e1 | 759261fb |
| --- | --- | --- | --- |
| lumenfold-s3.toml, 62 s, with four or five losses and a pause | 0.94, **missed** | 0.788, 0.918, 0.894 | 0.768, 0.850, 0.860 |
| time stolen by the hypervisor, % | | 23, 5, 12 | 13, 7, 6 |
| its median step, ms | | 362, 322, 329 | 361, 338, 332 |
| commit lag at the 99th percentile, s | 1.1, held | 0.92, 0.96, 0.82 | 1.05, 1.08, 1.03 |
| a loss's median stall, ms | 130, **missed** | 199, 43, 138 | 273, 280, 237 |
| the pause's | 150, **missed** | 155, 220, 109 | 261, 300, 277 |
| a join's, in the admitting step and the next | 10, **missed** | 82, 4, 32 | not scored |
| the runtime's cores | 759261fb's, held | 5.5, 5.7, 5.6 | 5.6, 5.8, 6.0 |
| medium.toml, 20 s, with one loss | 0.90, **missed** | 0.720, 0.735, 0.735 | 0.660, 0.705, 0.690 |
| time stolen, % | | 11, 2, 4 | 14, 2, 1 |
| its median step, ms | | 415, 400, 400 | 453, 427, 425 |
| the runtime's cores | 759261fb's, **missed** | 8.3, 8.5, 8.3 | 7.8, 7.0, 7.6 |
| negotiation.toml, 5 s, million reports a second | 10, **missed** | 5.3, 6.9, 7.5 | 4.9, 7.4, 5.5 |
| time stolen, % | | 14, 4, 2 | 16, 4, 15 |
| the runtime's cores | 759261fb's, **missed** | 7.6, 8.5, 8.5 | 7.3, 7.7, 8.4 |
| grey.toml, 60 s | 0.90, held | 0.906, 0.906, 0.911 | not run |

In the one pair of negotiation runs with little time stolen, 759261fb is still the quicker.

### What the last traces added
**The long stall in each run is its first loss.** A job that has lost nobody waits the usual timeout. The first hosts were removed after 312, 312 and 309 ms of silence, and stalled the job for 199, 290 and 390 ms.
In the two quieter runs, later removals took 156 to 192 ms. We did not shorten the usual timeout, which protects healthy hosts in every job that loses none.

**medium.toml's cores.** It takes 4 to 9% more steps than under 759261fb. In profiles of both on a loaded machine, 17% of the agents' samples also went into zeroing pages, which 759261fb did not show.
Nearly all of those fell before or in the first steps, when the memory moves to huge pages. So a long run may be level, but none was made, and nothing was tried against it.

**Its last local sum** comes 32 ms after the last submission, and 48 ms if no member waits for hashes. It is the half of the bytes that come at the very end. Nothing new was tried against it.

| change, in 358843f9 | without | with | verdict |
| --- | --- | --- | --- |
| The first member's whole hash ends every wait; medium.toml | 405, 405 ms | 391, 386 ms | [Unsafe, and reverted](../audit-off-the-path.md#hashing-while-waiting-which-was-reverted). |
| A small state's hash stops when its host has one; main job | 326.3 ms, 118 hashes | 322.6 ms, 36 hashes | Kept. With no whole hash and no fingerprint the step takes 321.5 ms, and 0.94 needs about 315. |
| A whole hash reuses the share's; 128 MiB with a threefold state, 2 hosts of 2 | 99, 98, 99 ms | 96, 90, 87 ms | Kept. |
| Workers compute keys only for a wait; negotiation | 6.6, 7.3 | 6.2, 4.6 | Kept, since it only removes work. **These runs show no gain.** An earlier bound was 4%. |
| No quicker polling near the end; tallies with room reserved; waking workers after the last event | the same 6.2, 4.6 | 6.6, 7.9; 6.9, 7.7; 6.0, 8.0 | Not kept. The noise hides them. |
| Control threads at ordinary priority | the same | 7.2, 8.2 | Again the quickest, and not kept. |
| Only a joiner that is level is admitted; the members' step in `joiner.py` | 1,046, 1,077 ms | 1,121, 1,048 ms | No gain. |

## The runs of dc849196
These are of dc849196, in turns with the release 759261fb and the first version 17b4704a, on a Zen 3 (AMD EPYC) with 32 cores that ran nothing else. Two fixes, 9aab74a9 and 51cfaf64, came later and were not timed.
Each is `instep drill NAME.toml --duration SECONDS --seed SEED`, with the fresh seeds 42001 to 42003, and each version is scored by its own drill. All 21 runs passed the checker, and no healthy worker was removed or reloaded.

| what | aim | dc849196 | 759261fb | 17b4704a |
| --- | --- | --- | --- | --- |
| lumenfold-s3.toml, 72 s, with five or six losses and a pause | 0.94, **missed** | 0.907, 0.912, 0.911 | 0.851, 0.857, 0.860 | 0.907, 0.895, 0.907 |
| its median step, ms | | 324, 324, 323 | 336, 337, 337 | 322, 324, 323 |
| commit lag at the 99th percentile, s | 1.1, held | 0.75, 0.97, 0.96 | 1.02, 1.02, 1.00 | 0.81, 0.96, 0.96 |
| a loss's median stall, ms | 130, **missed once** | 83, 67, 227 | 261, 275, 241 | 239, 291, 222 |
| the worst loss's | | 250, 367, 348 | 337, 388, 340 | 345, 336, 332 |
| the pause's | 150, **missed once** | 108, 80, 183 | 255, 169, 241 | 91, 148, 222 |
| a join's median, whose window can hold a loss too | 10, **missed** | 80, 80, 113 | 237, 169, 172 | 239, 148, 138 |
| a joiner's admission in the median, s | | 0.60, 0.76, 0.69 | 1.62, 1.74, 1.53 | 1.01, 0.87, 1.10 |
| the runtime's cores | 759261fb's, level | 6.25, 6.18, 6.08 | 6.17, 6.17, 6.30 | 6.08, 6.08, 6.08 |
| time stolen by the hypervisor, % | | 1.7, 2.6, 0.6 | 1.2, 3.4, 1.8 | 0.7, 2.8, 0.7 |
| medium.toml, 8 s without faults | 0.90, **missed** | 0.75, 0.75, 0.75 | 0.71, 0.68, 0.71 | |
| its median step, ms | | 405, 403, 407 | 421, 427, 428 | |
| the runtime's cores | | **7.2, 7.4, 6.6** | 6.3, 6.4, 5.5 | |
| negotiation.toml, 5 s, million reports a second | 10, **missed, and slower** | 7.15, 7.00, 7.27 | 8.01, 7.04, 7.78 | |
| the runtime's cores | | 8.9, 9.1, 8.8 | 8.4, 9.3, 8.4 | |
| time stolen, % | | 0.6, 1.0, 0.3 | 0.1, 2.4, 0.3 | |

So the main job has won back what the release had lost, and is only one to four steps in 219 ahead of the first version. One step is 0.04 of medium.toml's goodput, so its step time says more.
Other tenants disturbed the second round most. Together, the 32 processors waited 47, 65 and 16 s for the hypervisor in dc849196's rounds of 255, 117 and 202 s, and 44, 149 and 59 s in the older versions' rounds of 198 s.
The stalls of the third run were not traced. Every run had a loss that stalled the job for 0.25 s or more, so faults cost more here than in the traced run below.

## The earlier runs
From here on, unless a row says otherwise, a figure is of **one run** on a quiet Zen 3 with 32 cores, which runs the whole fleet. The code is 1b36e8b5 with the marks and switches of d82b1653, and the seed is 31001.
That commit's `ablate.py` runs the drills. Every run passed the checker, and no healthy worker was removed or reloaded. The runs are shorter than the workload files say, and the stand-in's clock is unchanged.
Runs of 759261fb, and of the switches in 84061433, are from a sitting an hour earlier.

| what | aim | reached | |
| --- | --- | --- | --- |
| lumenfold-s3.toml, 50 s, with four losses and no pause | 0.94 | 0.923 | missed |
| its commit lag at the 99th percentile, s | 1.1 | 0.97 | held |
| the runtime's cores there | 759261fb's, which has 5.6 without faults | 6.4 | missed |
| medium.toml, 6 s without faults | 0.90 | 0.75 | missed |
| negotiation.toml, 4 s, million reports a second | 10 | 7.1 and 7.3; 759261fb 8.1 and 8.4 | missed, and slower |
| grey.toml, 60 s | 0.90 | 0.905 | held, narrowly |
| the median stall of a silent loss (four), s | 0.13 | 0.054 | held |
| of a pause (six, 6 s apart, and no other fault) | 0.15 | 0.065 | held |
| of a join (two or three, likewise) | 0.01 | 0.036 | missed |
| fixed-batch.toml, 30 s, with two losses | | 0.894 | |
| the main job on 24 PyTorch hosts, 36 s ([d3549602](figures-pytorch.md)) | 0.92 | 0.816, 0.805, 0.807 | missed |
| a step of 400 small tensors over DDP's ([c103241e](figures-pytorch.md)) | 1.0 | 0.81, 1.25, 1.12 | missed |
| a step of distilgpt2 over DDP's | 1.0 | 0.79, 0.75, 0.98 (the same) | held |
| the bytes to and from a device, over the gradients' | 2.3 | 2.26, [counted earlier on a CPU](../torch-accelerator.md) | not run again |
| a step of the 1.3B model on a GPU, over plain PyTorch's | 1.3 | 9.8: 1.64 s over 0.167, in [one later run of one worker](../torch-accelerator.md#on-a-gpu) | missed |
| the share of the calm pace beside a thin line | 0.85 | 0.96 to 1.06, earlier and on a loaded machine | not run again |

## Where a calm step goes
Beyond the slowest worker's compute, in ms. These are medians, of the worker that submits last. [An earlier trace](../wake-ups.md) has the changes before these, each with its own gain.

| | main job | grey.toml | medium.toml |
| --- | --- | --- | --- |
| from the release until that worker begins `apply` | 2.6 | 2.0 | 1.6 |
| between `apply` and its step, mostly [the audit](../audit-off-the-path.md) | 8.7 | 9.3 | 52.7 |
| its `submit` calls | 1.3 | 0.8 | 3.7 |
| until the last local sum is done | 0.8 | 0.5 | 31.0 |
| the exchange | 3.9 | 4.4 | 7.2 |
| votes | 0.4 | 0.5 | 0.3 |
| **in all** | **17.3** | **16.4** | **95.7** |

## The misses
**The main job.** Of the 3.2 s that the run lost beyond compute, calm steps took 2.75, the four losses 0.36, and the joins 0.04. So faults mattered little there. The aim allows about 10 ms in a calm step.
Without any whole hash the step is only 2 ms shorter, since all hosts then end together and the last round takes longer. The rest is 512 workers on 32 cores, at both ends of the step.

**Cores.** The job takes 4% more steps than under 759261fb. In a profile of each, control threads have 7.0% of the samples where they had 5.0%, and the all-reduce 14.3% where it had 16.2%.
The figure is noisy: the same code took 5.0 cores in one calm run, and 6.4 to 6.8 in six others, with and without faults.

**medium.toml** has 96 MiB of state, so its members wait for each other's hashes. Without that wait its step took 386 ms, or 0.78, since [half of its bytes come at the very end](../wake-ups.md#where-a-calm-step-goes).

**negotiation.toml** is bound by the processor. Workers have 58% of the samples, control threads 27% (759261fb: 23%) and lanes 9%. The four largest functions, with 18% together, read the stand-in's 400 names and shapes.
The regression comes from the control threads' priority, which [the short failure timeout](../failure-detector.md) needs. Reaching the aim would take a quarter of all the work away, and no part of the runtime has over 4%.

**A join.** The drill takes the longest gap within 6 s, so its figure is that of the slowest among twenty calm steps. By the marks, a step that admits a host takes 4 to 5 ms more than a calm one.

**A pause** was missed before, at 0.19 s, by single pauses whose windows had losses too. No code has changed for it. The survivors waited 17 to 213 ms for the abort, and the next attempt took 69 to 134 ms.

## What was tried, each by itself
| change | without | with | verdict |
| --- | --- | --- | --- |
| One whole hash a host, and not one a member; main job, ms over no whole hash | 23.4 | 1.9 | Kept. |
| No threads for a hash of up to 32 MiB; main job, when every member hashes | 402.8 ms | 343.3 ms | Kept. |
| Up to four lanes for a small step among few hosts; 4 MiB without compute, 8 hosts of 2 | 30.8 ms | 24.5 and 24.3 ms; 25.8 with two | Kept. 759261fb took 26.8 and 27.0. It takes 6.1 and 8.4 cores, where 759261fb took 6.2 and 6.3. |
| Sums that read up to 8 MiB stay on their lane; main job | 6.4 to 6.8 cores, and once 5.0 | 5.9 twice, with the same step | Kept, after the runs above. |
| Control threads at ordinary priority; negotiation | 7.9, 7.3, 7.1 | 8.4, 8.4, 7.4 | Not kept. The main job's losses would stall it for longer. |
| Control threads that keep their priority and preempt nobody (`SCHED_BATCH`) | 7.1, 7.3; main job 324.5 ms | 7.0, 7.4; 330.1 ms | No gain. |
| No SHA-256 in the workers, as a bound on what computing keys lazily could gain | 7.1, 7.3 | 7.5, 7.4 | Too little. |
| Waking workers only when the agent has no further event | 7.3 | 7.1 | No gain, in a disturbed run. |
| No quicker polling in the last third of a step; main job | 343.3 ms, 6.7 cores | 348.5 ms, 6.7 cores | No gain. |
| Ordinary stores for the workers' copies; main job | 343.3 ms | 359.8 ms | Worse, in a disturbed run. |

Under a fixed global batch, survivors still [compute the step again](../fixed-batch.md). After each of the two losses that took 0.36 s.
