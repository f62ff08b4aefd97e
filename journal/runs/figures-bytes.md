# The figures of issue 36, and of going back

Times are from quiet machines with 32 cores, over loopback with TLS, unless a row says otherwise. Profiles are from a loaded machine. The runs of 51cfaf64 were disturbed by the machine's own host.

| what | aim | reached | commit | verdict |
| --- | --- | --- | --- | --- |
| over Gloo or MPI, 2 hosts of 2: 16 MiB; 256 MiB; 1 GiB | 0.5 | 0.76; 0.43; 0.39, with 32 cores against 8. On the same 8: 0.71 | 05b4345a, [earlier](../lanes.md) | missed |
| the same, 4 hosts of 1: 16 MiB; 256 MiB | 0.9 | 0.91; 0.85. On the same 8: 1.66 | the same | missed |
| over the floor | 1.4 | 1.6 to 2.3 | the same | missed |
| twelve cores a host in place of three | 2.5 | 2.0, 2.3 | the same | missed. The floor gains 1.9; no counter of memory was read |
| what a threefold state adds | 15% | 61, 47 and 55% | 51cfaf64 | missed |
| a store with a third of the log's rate, one run | 5% longer | 0.7% | 823dd657 | met |
| its latest receipt | 5.9 s | 7.8 s with the switch, and 6.5 s without | the same | missed |
| a disk of that rate, in a fleet without a store | 5% longer | It sets the pace. | | not done |
| a joiner on a link of 1.36 times the rate, two runs | 7.8 s | 6.1, 7.1 s | 51cfaf64 | met |
| what the members lose in its first step | 0.25 s | 0.77, 0.88 s; or 0.44, 0.57 s more than in its fourth | the same | missed |
| heavy.toml, one run each | 0.90 | 0.629. Earlier 0.812, and 0.617 in a run that failed its check | a703d410; the 0.617 on 51cfaf64 | missed |
| [the real size](../real-size.md) | right, within budgets, 1.2 | not finished; a median step of 1.18 and a mean of 2.1 | 51cfaf64 | missed |
| keeping every 20th step, one run: a fast store; the slow one | nothing | 0.5%; 48% | 823dd657 | met; missed |
| an export or a fork of 15.8 GB | the disk's speed | [only 4 GB was run](../forks.md) | | not shown |

## The all-reduce
Nothing was changed today. [lanes.md](../lanes.md) has what was tried. These are shares of all samples in whole runs of `bandwidth.py` with 128 MiB; the rarest symbols are rounded away.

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

## A threefold state
Mean milliseconds for a step of 128 MiB without compute, on 2 hosts of 2, in turns.

| commit | a state of 8 bytes | three times the gradients | what that adds |
| --- | --- | --- | --- |
| 9261a096 | 61.1, 62.1, 62.0 | 103.5, 110.3, 113.5 | 69, 78, 83% |
| 51cfaf64 | 62.7, 67.2, 67.3 | 100.7, 98.7, 104.6 | 61, 47, 55% |

The step with the large state is 9% shorter. **But that with the small one is 8% longer, which flatters the ratio.** Its cause was not isolated, and 51cfaf64 has many changes besides [the snapshot's copy](../snapshot-copy.md).

In the profile, the state added 16,000 samples to 29,000. The new copy took 3,700 of them away. The state's hash has 5,700, the disks' writes of slices 2,700, and the copy 2,300.
So the hash alone is 20%. The four members read twelve times the gradients in each step, since every block is hashed by two of them, both after `apply` and at the step's end.
Hashing less would let a drift or a change by the loop through ([the options](../state-hash.md)). At the real size, all that follows `apply` takes 0.4 s of a step's 6.8.

## A slow store, and kept steps
`slow_store.py 45`, one run.

| case | mean step, ms | longest | receipts' median lag, s | longest |
| --- | --- | --- | --- | --- |
| a fast store | 379 | 596 | 0.35 | 0.54 |
| the same, keeping every 20th | 381 | 577 | 0.35 | 0.46 |
| slow, `--save auto` | 382 | 1,065 | 4.8 | 7.8 |
| slow, `--save snapshots` | 376 | 434 | 4.8 | 6.5 |
| the same, keeping every 20th | 555 | 5,784 | 6.9 | 10.2 |

These drills once overran a limit of 65 s, and that was no hang. After its time, a drill waits for a new receipt, destroys the fleet, and resumes from the slow store. That took 23 to 36 s more, and the script 93 s in all.

A snapshot's bytes take 3.0 s on that store. The job stands still for up to 5.4 s at a kept step, since the next step is agreed only once that snapshot is committed. [kept-steps.md](../kept-steps.md) has the two designs that would not wait. Neither was built.

## A slow disk without a store
Commit d2a082de lets simulated fleets without a store commit by snapshot, and is reverted. With `--always snapshots`, none of the first 1,500 seeds failed; a longer sweep did not end in its time.
That is encouraging, but the rules for last copies were written for the log, and the last lost step took 7,000 seeds to show. Nothing ran on real processes, so it stays off.

## A joiner's first step
A trace of four runs on the loaded machine, in milliseconds from the members' start of that step:

| the joiner starts it | the step ends | the next one takes |
| --- | --- | --- |
| 134, 57, 114, 131 | 828, 773, 866, 856 | 699, 722, 731, 704 |

About 290 ms of the loss are the link itself, and recur in every step, since a member moves 1.6 times the results. The rest is about the joiner's late start: the last step's results have yet to cross its link.
The quiet runs lost more, and were not traced. Their steps are quicker, so the link has less to spare, and a worker stays a candidate while it is up to two steps behind. Admitting only one that is level was not tried.

## heavy.toml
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
