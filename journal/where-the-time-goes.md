# Where the time goes

Status: current.

## The question that needs real machines
On one machine, the 512 stand-ins of the main job share 32 cores and a loopback, so a wait for a core can't be told from a wait for the network or for another host.
With a machine for each of its 32 hosts, which phase is furthest from its limit, and at what size of a step does that change?

## How it was measured
The code is 594fb2cb. workloads/lumenfold-s3.toml ran for 70 s with all of its 512 workers and its faults, on 32 virtual machines of four AMD EPYC cores. Three more ran the coordinators and etcd, and one ran the store, 100 ms away.
The machines are joined by tunnels that use their own cores, with a round trip of at least 2 ms. They lost 6 to 9% of their processor time to other tenants in the median, and up to 55%. Every run passed the checker.

**The real size was not run.** 512 workers with 5.26 GB a step need over 10 TB of memory, which could not be had. The largest size here is 128 MiB, and the workers are stand-ins that sleep for their 300 ms of compute.

`benchmarks/phases.py` makes the rows on phases from `instep timeline`, which also has the steps just before the scored 70 s. The rows on the machines are the median host's, from `/proc`.
Times count from the agreement of the step before. The main job has a figure for each of the seeds 101 to 103, and the larger sizes ran once.

**The limit** is 306 ms for the slowest of 512 computations, and then bare TCP's time for the last round, or else bare TCP's time for the whole step if that is longer.
Bare TCP among the same 32 machines took 29 ms for 16 KiB, 37 ms for the last round's 512 KiB, 88 ms for 4 MiB and 633 ms for 32 MiB, each the median of 15. The limit for 128 MiB is four times the last, and was not measured.

## The table
| a step of | 4 MiB, the main job | 32 MiB | 128 MiB |
| --- | --- | --- | --- |
| goodput | 0.69, 0.67, 0.69 | 0.26 | 0.08 |
| the mean step, faults included, ms | 432, 446, 435 | 1,148 | 3,789 |
| the limit, ms | 343 | 633 | 2,530 |
| **the mean over the limit** | **1.26, 1.30, 1.27** | **1.8** | **1.5** |
| the typical step; the slowest 1%, ms | 419; 709, and 431; 765, and 427; 926 | 1,123; 2,314 | 3,494; 6,354 |
| gradients ready on half of the hosts; on 90%; on the last, ms | 314; 324 to 332; 350 to 356 | 333; 368; 467 | 527; 816; 1,099 |
| half have all results and vote; 90%; the last, ms | 396 to 412; 403 to 418; 413 to 428 | 1,067; 1,075; 1,113 | 3,271; 3,275; 3,308 |
| from agreed to saved: typical; the slowest 1%, ms | 552 to 752; 1,012 to 1,191 | 696; 1,670 | 1,231; 1,615 |
| until 90% have voted: computing | 75 to 77% | 32% | 18% |
| waiting for the last host's gradients | 9% | 13% | 18% |
| exchanging, after the last gradients | 12 to 14% | 54% | 64% |
| waiting for other hosts' votes | 1 to 2% | 1% | 0% |
| a host's four cores: in programs; in the kernel | 7%; 8% | 14%; 17% | 19%; 21% |
| a host sends, MB/s, where bare TCP reached 103 | 19 to 20 | 71 | 102 |
| a host's disk is busy | 0.4% | 0.6% | 0.8% |
| the hosts that were most often last, in a share of the steps | h20 in 41 to 45%, h0 in 14 to 25% | h10 in 35%, h25 in 20% | h25 in 60%, h10 in 30% |
| the processor time that those hosts lost to other tenants | 45 to 55%, and 30 to 46% | 51%, 52% | 45%, 46% |
| healthy workers removed | 0, 0, 16 | 32 | 44 |

Saving runs behind the next step, so no step waited for it. The ledger took under 2 ms a step on average, and the leader 0.2 cores.

## What it shows
- **The main job waits for its slowest machines.** The same one or two were last in every run, and they were those that lost the most processor time. All had equal work. From 90% to the last takes 22 to 26 ms for the gradients, and 10 to 14 ms for the votes.
- **The exchange after the last gradients takes 63 to 72 ms, where bare TCP takes 37.** Half of the hosts vote within 21 ms of the last, so they all wait for the same slow owners of a shard. Those machines should not sum for others, and should get fewer samples.
- **Between 4 and 32 MiB the network becomes the limit.** At 32 MiB the line is used at 70% of its rate, and the exchange after the last gradients takes 646 ms, as long as the whole transfer needs. So the overlap with the compute gains nothing there.
  At 128 MiB the line is full, with 1.5 times the bytes that the agreed steps need. Aborted attempts, joiners, the log and chunks that are sent again share the rest, and were not told apart.
- **Silences of 183 to 621 ms got healthy hosts removed.** In the main job that was h25, which lost 38% of its processor time. It was back a second later, at the cost of two resizes. At 128 MiB, 28 workers of the slowest hosts were also removed as stragglers.
- **At 5.26 GB these machines would need 100 s a step,** by the same arithmetic. That size needs the lines in docs/sizing.md, and fewer passes over each byte.

Each size is within twice its limit, but the limit itself caps the main job at 0.87 on these machines.
