# The figures for PyTorch and the trainers

Three runs of commit c103241e on a quiet machine with 32 cores (AMD EPYC), by `benchmarks/adapter/figures.sh small_trainers distilgpt2` and the issue's `ddp_ratio.py --turns 1`. Each program ran alone, just after the same one under DDP.
The column "before" is d3549602, when three comparisons ran at a time on eight cores each. **The adapter has had no speed work since,** so the differences come from the way of measuring, from the runtime, or from noise.

| step over DDP's | aim | before | reached | ms under DDP; on instep | |
| --- | --- | --- | --- | --- | --- |
| Trainer, 0.5 million parameters, four workers | 1.05 | 1.016, 0.969, 0.969 | 0.859, 1.047, 0.994 | 64, 45, 54; 55, 47, 54 | met |
| Lightning | 1.05 | 1.081, 0.963, 1.003 | 0.947, 0.868, 0.794 | 57, 79, 52; 54, 69, 41 | met |
| Accelerate | 1.05 | 1.045, 0.982, 1.029 | 0.841, 0.989, 0.947 | 51, 64, 40; 43, 63, 38 | met |
| distilgpt2, two workers | 1.0 | 1.078, in one run of dc849196 | 0.787, 0.747, 0.984 | 1,691, 1,968, 1,542; 1,331, 1,469, 1,518 | met |
| 400 small tensors (`ddp_ratio.py`) | 1.0 | 1.29, 1.09, 1.52 | 0.809, **1.245, 1.121** | 76, 71, 44; 61, 88, 50 | **missed** |

**The noise is larger than the trainers' margin.** DDP's own step varied by up to 70% between runs, in CPU time too. The processors together waited 2, 30 and 0.2 s for the hypervisor.
So the trainers are about level with DDP, and the 0.809 of the small tensors was luck.

**lumenfold-s3.toml with 24 hosts of one PyTorch worker missed its 0.92: it had 0.823, 0.833 and 0.833.** That is 91ffad0d on such a machine, by `figures.sh drill` for 36 s with seeds 394 to 396. No earlier commit ran in turns with it.

These are from earlier commits:

| what | aim | reached | commit |
| --- | --- | --- | --- |
| lumenfold-s3.toml, 24 hosts of one PyTorch worker; 36 s, seeds 391 to 393 | 0.92 | **0.816, 0.805, 0.807** | d3549602 |
| the same for 90 s, on another machine of that kind | 0.92 | **0.833, 0.819, 0.828** | c507b974 |
| 400 small tensors with a fused AdamW | | 1.31, 1.11, 1.91 | d3549602 |
| 12 wide layers | | 0.71, 0.97, 0.89 | d3549602 |
| [the three trainers with 21 million parameters](../trainers.md#time), two runs | 1.05 | 0.84 to 1.04 | 2826216c |
| DiLoCo's goodput at 12 Mbit/s, 400 steps | 0.9 | 0.928, 0.932, 0.926 | d3549602 |

DiLoCo took 100 local steps, each padded to 200 ms by sleeping. Plain averaging had 0.18 on those links, on a loaded machine. The drills broke no promise, and removed or reloaded no healthy worker.

## Each change by itself
These are from a machine with a load of 100 to 175, with the variants side by side, once each.

| change | measure | gain |
| --- | --- | --- |
| Free one block of 31 MiB at `join`, so that glibc stops trimming its heap | page faults in a step of `wide`, on each worker | from 24,155 and 29,327 to 8 and 84 |
| With that, take over a gradient's memory from 1 MiB on | the same | worse: 630 and 939. Not kept. |
| Prefetch the tensors' records in the guard and in the reading of the state | CPU time of those, in `blocks` with a fused AdamW | from 12.8 ms to 10.7, of a step of 51. Unchanged phases differed by 4% too. |
| Keep the sorted keys of the state's large dicts (5aaf9423) | the same | 0.2 ms at most, which is noise. Reverted. |

glibc keeps twice as much freed memory as the largest block under 32 MiB that was ever freed. With tensors of 4 MiB that is less than an optimizer's temporaries, and the adapter also allocates all gradients twice in a step.
DDP has 8,300 faults a step, probably since it frees large buckets once. **A DDP program gains from the same line:** it then has 1,500. So `wide` is under 1.0 against stock DDP, and a tuned one was not timed.

## What stands in the way
`benchmarks/adapter/phases/run.sh` times the loop's thread. These are ms for one step. `blocks` is the model of the small tensors, in one run on the quiet machine, which took 53.0 ms with these timers and 39.6 under DDP.
distilgpt2 is the median of the three runs above. The drill is a run of 16 s on the quiet machine, which had 0.806 with these timers.

| CPU time of | `blocks` | distilgpt2 | the drill |
| --- | --- | --- | --- |
| forward pass, clipping, optimizer and `on_apply` | 25.5 | 724 | 18.3, which counts as compute |
| backward, with the hooks and their copies | 11.8 | 616 | 12.2 |
| the guard, in three passes | 2.8 | 3 | 4.3 |
| reading and hashing the state twice, and the protocol | 4.7 | 39 | 6.4 |
| checking and freeing the worker's gradients | 0.9 | 15 | 1.7 |
| new tensors for the results | 1.5 | 19 | 3.6 |
| the checks around `apply` | 1.5 | 16 | 2.7 |
| the checks after a step, with the search for averages | 1.6 | 4 | 5.0 |
| waiting in `advance`, which is no CPU time | 2.3 | 40 | 24.3 |

- **distilgpt2 hardly waits for the disk,** although that takes 330 MB a step. All of its waiting, for the other worker too, was 11, 41 and 40 ms in `advance`, and none between steps.
- **Small tensors.** The adapter's six rows take 13.0 ms, which is the whole gap. In a native profile no function of ours has 2%. They are mostly [the checks](../torch-hot-path.md#what-stands-in-the-way-of-10)
  that keep a changed state from being committed. They read Python objects, so no other thread can take them while the loop computes.
- **The drill.** A step was 306 to 307 ms of compute, 14 to 15 of stragglers, 26 to 27 of commit and 14 to 16 of delivery. For 0.92, all that is beyond 300 ms must fit in 26, and the workload's own jitter takes 6.
  Compute alone is 6 over, since autograd's engine is charged to the runtime. The adapter's rows take 23.7 ms, and all lie between the last gradient and the next step.

## What was tried against it
Each idea's largest possible gain was measured by patching its work out, without the proofs that a real change would need. The variants took turns step by step in one run of `blocks`, 100 steps each, under a load of 200.
These are the median gains in CPU time on the two workers, whose steps took 49.5 and 53.5 ms.

| variant | gain, ms | why it was not built |
| --- | --- | --- |
| No hook before a backward pass, until a step has had a second pass | 0.8, 1.3 | Every loop that accumulates would do its first step twice. |
| The same tensors for the results in every step | 0.8, 0.9 | An optimizer may keep a gradient, and the proof that none does costs about as much. |
| Neither of the guard's two checks | 1.5, 2.4 | A snapshot or a replay could begin on a changed state. |
| All three | 2.7, 3.1 | That is under a quarter of the gap. |
