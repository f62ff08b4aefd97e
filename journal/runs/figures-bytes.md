# The figures of issue 36, and of going back

Times are from quiet machines with 32 cores, over loopback with TLS, unless a row says otherwise. Profiles are from a loaded machine. 927fe3a7 has the final product. The runs of 51cfaf64 were disturbed by the machine's own host.

| what | aim | reached | commit | verdict |
| --- | --- | --- | --- | --- |
| over Gloo or MPI, 2 hosts of 2: 16 MiB; 256 MiB; 1 GiB | 0.5 | 0.76; 0.43; 0.39, with 32 cores against 8. On the same 8: 0.71 | 05b4345a, [earlier](../lanes.md) | missed |
| the same, 4 hosts of 1: 16 MiB; 256 MiB | 0.9 | 0.91; 0.85. On the same 8: 1.66 | the same | missed |
| over the floor | 1.4 | 1.6 to 2.3 | the same | missed |
| [twelve cores a host in place of three](#twelve-cores-in-place-of-three) | 2.5, unless memory is the limit | 1.6, 1.5, 1.6. Earlier 2.0, 2.3 | 927fe3a7 | Memory gains only 1.3, and four separate jobs 1.85 |
| what a threefold state adds | 15% | 72, 50 and 56% | 358843f9 | missed |
| a store with a third of the log's rate, one run | 5% longer | 0.7% | 823dd657 | met |
| its latest receipt | 5.9 s | 7.8 s with the switch, and 6.5 s without | the same | missed: [the trace, and two tries](../commits-by-snapshot.md#why-the-latest-receipt-is-late) |
| a disk of that rate, in a fleet without a store, one run | 5% longer; 5.9 s | not longer; 7.0 s with the switch, and 6.4 s without | 927fe3a7 | met; missed |
| a joiner on a link of 1.36 times the rate, two runs | 7.8 s | 6.1, 7.1 s | 51cfaf64 | met |
| what the members lose in its first step, on a link of 1.48 times the rate | 0.25 s | 0.63, 0.66 s | 358843f9 | missed |
| [heavy.toml](#heavytoml), one run | 0.90 | 0.794, and 0.513 with `--save log` | 1bc139d8 | missed |
| [the real size](../real-size.md#the-run-that-finished), two runs | right, within budgets, 1.2 | One finished, right and within budgets, with a median step of 1.18 and a mean of 2.2. **In the other [the joiner stayed out](../bugs/joiner-stays-out-at-the-real-size.md)** | 1bc139d8; 927fe3a7 | missed |
| [keeping every 20th step](../kept-steps.md), one run: a fast store; the slow one | nothing | 1.9%; 0.1% | a8f1f2e8 | about met |
| [an export or a fork of 15.8 GB](../forks.md), one run | the disk's speed: 24 s | 25 s; 30 s. From S3, a fork took 123 s and an export did not end in time | a8f1f2e8 | about met on disks; missed from S3 |

## The all-reduce
[lanes.md](../lanes.md) has what was tried. These are shares of all samples in whole runs of `bandwidth.py` with 128 MiB; the rarest symbols are rounded away.

| where | 2 hosts of 2 | 4 hosts of 1, on 8 cores |
| --- | --- | --- |
| the lanes in the kernel: TCP and wake-ups | 16% | 20% |
| the log, on a tmpfs | 18% | 13% |
| AES | 8% | 13% |
| the lanes' copies and `malloc` | 9% | 10% |
| the sums; the hash and the copy to the heap | 5%; 3% | 4%; 3% |
| the rest of the lanes | 7% | 8% |
| Python, with its start and the copy in | 16% | 8% |
| zeroing new pages | 5% | 8% |

Four hosts take 10.5 s of CPU time for each GB, and two take 5.6. Of the former, 36% are the log, AES and those copies, which are mostly TLS's. Gloo neither saves nor encrypts, and without that share 1.66 would be about 1.06.
The floor has no log and no Python, and fewer copies, which together are 31 to 43% of the samples.

## Twelve cores in place of three
Two hosts of two workers, with steps of 256 MiB, under `taskset`. `benchmarks/machine_limits.py` adds arrays on the same cores without instep.

| | 6 cores | 24 cores | gain |
| --- | --- | --- | --- |
| one job's mean step, ms | 212, 209, 217 | 132, 140, 139 | 1.5 |
| its CPU time, s for each GB | 4.4 to 4.6 | 9.8 to 10.3 | |
| four separate jobs at once, on 6 cores each, ms | | 408, 443, 492, 507 | 1.85 together |
| adding arrays in the cache, GB/s | 542 | 1,854 | 3.4 |
| adding arrays from memory, GB/s | 93 | 121 | 1.3 |

Jobs that share no lock, thread or socket of instep's don't gain 2.5 either, and each byte costs them twice the CPU time too. The cores scale and memory does not; on another such machine it gained 1.6.
So we take memory to be the limit. No hardware counter was read, and the jobs also share the kernel. The gain is below the earlier 2.0 and 2.3 mostly because the step on 6 cores is quicker here.

## A threefold state
Mean milliseconds for a step of 128 MiB without compute, on 2 hosts of 2, in turns.

| commit | a state of 8 bytes | three times the gradients | what that adds |
| --- | --- | --- | --- |
| 9261a096 | 61.1, 62.1, 62.0 | 103.5, 110.3, 113.5 | 69, 78, 83% |
| 51cfaf64 | 62.7, 67.2, 67.3 | 100.7, 98.7, 104.6 | 61, 47, 55% |

The step with the large state is 9% shorter. That with the small one seemed 8% longer, but **five further pairs in turns don't reproduce this.** We also found no change between the two commits that should slow such a step.

| commit | mean step, ms | the median of those | median step, ms |
| --- | --- | --- | --- |
| 9261a096 | 104.3, 66.1, 66.1, 62.8, 63.1 | 66.1 | 62.7, 58.8, 60.6, 57.3, 58.1 |
| 927fe3a7 | 66.4, 68.5, 62.4, 62.7, 62.8 | 62.8 | 62.6, 62.3, 56.9, 55.7, 57.5 |

In the profile, the state added 16,000 samples to 29,000. The new copy took 3,700 of them away. The state's hash has 5,700, the disks' writes of slices 2,700, and the copy 2,300.
So the hash alone is 20%. The four members read twelve times the gradients in each step, since every block is hashed by two of them, both after `apply` and at the step's end.
Hashing less would let a drift or a change by the loop through ([the options](../state-hash.md)). At the real size, all that follows `apply` takes 0.4 s of a step's 6.8.

Since 358843f9 the hash of a member's share is used again in its whole hash, so the members read nine times the gradients. In turns, the mean steps were 114.4, 95.3 and 99.0 ms with that, and 111.4, 109.5 and 104.7 without. The medians fell by about 8 ms.
With the small state they were 66.6, 63.6 and 63.6. [The rest would need less hashing](../audit-off-the-path.md).

## A slow store, and kept steps
`slow_store.py 45`, one run of 823dd657.

| case | mean step, ms | longest | receipts' median lag, s | longest |
| --- | --- | --- | --- | --- |
| a fast store | 379 | 596 | 0.35 | 0.54 |
| the same, keeping every 20th | 381 | 577 | 0.35 | 0.46 |
| slow, `--save auto` | 382 | 1,065 | 4.8 | 7.8 |
| slow, `--save snapshots` | 376 | 434 | 4.8 | 6.5 |
| the same, keeping every 20th | 555 | 5,784 | 6.9 | 10.2 |

These drills once overran a limit of 65 s, and that was no hang. After its time, a drill waits for a new receipt, destroys the fleet, and resumes from the slow store. That took 23 to 36 s more, and the script 93 s in all.

A snapshot's bytes take 3.0 s on that store. The job stood still for up to 5.4 s at a kept step, since the next step was agreed only once that snapshot was committed. [It no longer waits](../kept-steps.md).

## A slow disk without a store
`slow_store.py 35 disks`, one run. The disks are a tmpfs, and a slow one takes 68 MB/s. [The design and its checks](../commits-by-snapshot.md#a-fleet-without-a-store).

| case | mean step, ms | longest | receipts' median lag, s | longest |
| --- | --- | --- | --- | --- |
| fast disks | 337 | 344 | 0.09 | 0.34 |
| slow, `--save auto` | 336 | 349 | 4.9 | 7.0 |
| slow, `--save snapshots` | 336 | 343 | 4.9 | 6.4 |
| slow, `--save log`, as before | 1,142 | 6,541 | 9.5 | 10.4 |

## A joiner's first step
A trace of four runs on the loaded machine, in milliseconds from the members' start of that step:

| the joiner starts it | the step ends | the next one takes |
| --- | --- | --- |
| 134, 57, 114, 131 | 828, 773, 866, 856 | 699, 722, 731, 704 |

About 290 ms of the loss are the link itself, and recur in every step, since a member moves 1.6 times the results. The rest is about the joiner's late start: the last step's results have yet to cross its link.
The quiet runs lost more, and were not traced. Their steps are quicker, so the link has less to spare, and a worker stays a candidate while it is up to two steps behind. Admitting only one that is level gained nothing:
on a quiet machine the members' step took 1,121 and 1,048 ms with that rule, 1,046 and 1,077 without, and 414 before the join. Later steps took 733 to 902.

## heavy.toml
`benchmarks/saving/trace_drill.py OUT workloads/heavy.toml --seed 7314` on 1bc139d8, one run each, in this order. The final code was not run.

| | `--save auto` | `--save log`, as before |
| --- | --- | --- |
| goodput | 0.794 | 0.513 |
| the checker | passed, 31 of 31 results | passed, 21 of 21 |
| a step's median and p99, ms | 4,394; 5,741 | 4,481; 21,885 |
| the mean step's compute, stragglers, commit and delivery, ms | 4,117; 71; 219; 146 | 4,124; 71; 1,675; 154 |
| the stall at the join, the kill and the worker's return, s | 0.03; 0.53; 0.04 | 10.3; 17.4; 0.05 |
| receipts' median and longest lag, s | 13.4; 27.7 | 14.2; 27.9 |
| admission's median, s | 18.5 | 19.3 |
| the runtime's peak, MiB | 38,303 | 29,030 |

**The stalls of 17 s were the disk, and not the worker's return.** Three hosts share it, and their logs alone need 730 MB/s. It takes 3 GB/s in a short burst, but under this job it was busy all the time at 300 to 450 MB/s, for 15 s on end, and then gave about 900.
Under the log, steps 9, 14 and 20 each waited 10 to 17 s for "the disk of h1, h2, h0", and the report gives such a wait to whichever fault is near. That may also be why one old run got 0.812.
[Commits by snapshot](../commits-by-snapshot.md#a-fleet-without-a-store) removed those waits, with the same lag and more memory. The switch came at step 15.

**What is left.** A mean step of 4,553 ms allows 0.88. The joiners' 18.5 s and the returning worker's wait cost about 0.07 more. A joiner reads the snapshot and the log from that same busy disk, which is the likely reason for its time; the rest was not traced.

### Before commits by snapshot on disks
The median step was 4,439 ms. The mean was 4,122 of compute, 65 for stragglers, 1,433 for the commit and 163 for delivery. Receipts lagged by 13 s at the median, so the window was full: three hosts' logs and snapshots need about 1.3 GB/s from one disk.
It ran soon after the real size on that disk, and not in turns with an older commit, so a regression is not ruled out. Even with no wait for the disk, 4,000 in 4,439 is 0.90 before any fault.

Our limit of 170 s ended that drill while it was winding down. The checker then found every history cut short, and failed the run; all 26 results were right. A whole drill takes 190 s, as the next two showed.

### In turns with 9261a096
There was time for one pair, in this order, on a quiet machine with 32 AMD cores and 76 GB of free disk. The seed was fresh, and the limit 320 s.

    INSTEP_TOKEN=... instep drill workloads/heavy.toml --tls --seed 5930

| | 9261a096 | a703d410, the final code |
| --- | --- | --- |
| goodput | 0.556 | 0.629 |
| the checker | passed, 22 of 22 results | passed, 26 of 26 |
| the whole drill, s | 189 | 190 |
| a step's median and p99, ms | 4,461; 20,638 | 4,398; 21,075 |
| the mean step's commit, ms | 1,732 | 1,330 |
| receipts' median and longest lag, s | 13.1; 27.1 | 8.6; 25.6 |
| admission's median and longest, s | 26.9; 27.0 | 12.8; 23.8 |
| the stall at the join, the kill and the worker's return, s | 12.4; 16.2; 16.2 | 0; 0.17; 16.7 |
| the runtime's cores, and its peak in MiB | 3.7; 24,934 | 2.7; 32,821 |

The final code passes the checker, and this pair shows no loss of goodput against 9261a096. Its peak memory is a third higher, which we did not look into.

**The 0.812 was not reproduced.** It was [recorded](../joiners-from-memory.md#measured) in dc977136, which is older than both, and that code was not run again. So this pair can't tell a faster disk from a gain that has since been lost.
The long steps suggest a wait for the disk in both runs, but neither was traced, and the disk's speed was not measured.
