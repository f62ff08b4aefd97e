# The figures for PyTorch and the trainers

Three runs of commit d3549602 on a quiet machine with 32 cores (AMD EPYC), mostly by `benchmarks/adapter/figures.sh`. The drill ran alone. The comparisons with DDP ran three at a time, on eight cores each and with one disk,
and DiLoCo ran beside them. So their spread is wide: DDP's own step of the small tensors took 56 to 76 ms. **No earlier commit ran in turns with these,** so the column "before" is from another machine of that kind.

| what | aim | before | reached | |
| --- | --- | --- | --- | --- |
| lumenfold-s3.toml, 24 hosts of one PyTorch worker; 36 s, seeds 391 to 393 | 0.92 | 0.833, 0.819, 0.828, for 90 s | 0.816, 0.805, 0.807 | **missed** |
| 400 small tensors over DDP (the issue's `ddp_ratio.py`, one turn a run) | 1.0 | 1.23, 1.19, 1.11 | 1.29, 1.09, 1.52 | **missed** |
| the same with a fused AdamW | 1.0 | 1.31, 1.59, 1.53 | 1.31, 1.11, 1.91 | **missed** |
| 12 wide layers over DDP | 1.0 | 1.12, 1.38, 1.34 | 0.71, 0.97, 0.89 | met |
| distilgpt2 over DDP | 1.0 | 1.44, 1.40, 1.00, under a load of 70 | 1.078, in one later run | **missed** |
| Trainer over DDP, 0.5 million parameters | 1.05 | 0.88, 1.06 | 1.016, 0.969, 0.969 | met |
| Lightning | 1.05 | 0.93, 1.00 | **1.081,** 0.963, 1.003 | met by the median, not by the worst |
| Accelerate | 1.05 | 0.92, 0.93 | 1.045, 0.982, 1.029 | met |
| the three with 21 million parameters | 1.05 | 0.84 to 1.04, in two runs | | not run again |
| DiLoCo's goodput at 12 Mbit/s, 400 steps | 0.9 | 0.834, 0.898, 0.923, under load | 0.928, 0.932, 0.926 | met |

The three runs of distilgpt2 were cut off by a time limit that we had set too low. Its figure is from dc849196, alone on the Zen 3 of [the final runs](figures-goodput.md#the-final-runs), where there was time for only one.
With two workers a step took 1,750 ms, and 1,623 under DDP. The 32 processors together waited 16 s for the hypervisor in that round of 202 s.

DiLoCo took 100 local steps, each padded to 200 ms by sleeping. Plain averaging was not run again; it had 0.18 on those links under load. The drills broke no promise, and removed or reloaded no healthy worker.
They were too short for the workload's pause. They are 0.02 below the earlier ones, and a regression can't be ruled out, although DDP's steps under the trainers were also about a fifth slower on this machine.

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
`benchmarks/adapter/phases/run.sh` times the loop's thread. These are CPU times in ms for one step, **under a load of 130 to 440,** so they are larger than on a quiet machine. No profile was taken there.
The drill's is the median of three windows on four hosts, before the prefetching. That of distilgpt2 has only three early steps, and leaves out the threads that help with copies and hashes.

| phase | `blocks` | the drill | distilgpt2 |
| --- | --- | --- | --- |
| forward pass, clipping, optimizer and `on_apply` | 24.5 | 17.6, which counts as compute | 707 |
| backward, with the hooks and their copies | 11.3 | 16.7 | 683 |
| the guard, in three passes | 4.7 | 6.4 | 3 |
| reading and hashing the state twice, and the protocol | 6.5 | 8.1 | 25 |
| checking and freeing the worker's gradients | 2.1 | 2.6 | 12 |
| new tensors for the results | 2.3 | 2.5 | 9 |
| the checks around `apply` | 2.6 | 2.7 | 30 |
| the checks after a step, with the search for averages | 2.4 | 2.0 | 4 |

- **Small tensors.** The last six rows take 20.6 ms beside 35.8 of work that DDP has too, and none of them has a third of that. In a native profile no function has 5%. They are [the checks](../torch-hot-path.md#what-stands-in-the-way-of-10)
  that keep a changed state from being committed. They read Python objects, so no other thread can take them while the loop computes.
- **The drill.** On the quiet machine a step was 309 ms of compute, 15 to 17 of stragglers, 30 to 32 of commit and 15 to 16 of delivery. For 0.92, all that is beyond 300 ms must fit in 26, and the workload's own jitter takes 6.
  Compute alone is 9 over, since autograd's engine is charged to the runtime. The adapter's 24 ms above all lie between the last gradient and the next step. With stand-ins in Rust, the same workload has had 0.92.
- **distilgpt2.** Those rows are 6% of the loop's time. What is unknown is the wait for the disk, which must take 330 MB a step. DDP saves nothing.

Two more changes were considered and not built. To run the guard beside the last round would hide about 2 ms of the drill's 70. To drop its pass after each step would save as much, and a snapshot or a replay could then begin on a changed state before the guard had seen it.
