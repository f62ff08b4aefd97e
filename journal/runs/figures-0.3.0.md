# The figures of 0.3.0

Status: record.

The manual's figures came from many commits, most of them from 0.2.0. These runs replace them. Each series had a fresh virtual machine with 32 cores of an AMD EPYC (Zen 3), which ran nothing else. The processes were root's, unless a row says otherwise.
Nothing was tuned on these seeds. "Stolen" is the share of the processor time that the hypervisor took during the run. The drills are shorter than their files say. Every run that was started is listed.

## The main job, on bdb9b062
The release's runtime differs from that commit by a small change to `kept/scrub.rs`. Each drill took 62 s, with the seeds 62301 to 62303, and the second turn ran in the opposite order. At most 0.1% was stolen.
All passed the checker, and none removed a healthy worker. Each version is scored by its own drill. a748fba7 ran `lumenfold.toml`, since its drill can't delay the store, and it reports no commit lag.

| | goodput | step, ms: median / 99th percentile / worst | commit lag, ms: the same | cores |
| --- | --- | --- | --- | --- |
| bdb9b062 | **0.918, 0.923, 0.923** | 321/548/659, 320/458/467, 320/478/670 | 633/962/967, 632/968/1,007, 632/956/956 | 6.1, 6.0, 5.9 |
| 594fb2cb | 0.851, 0.841, 0.850 | 345/623/659, 349/584/636, 348/549/581 | 664/1,036/1,045, 667/1,037/1,041, 666/1,086/1,133 | 6.6, 6.6, 6.6 |
| a748fba7 | 0.880, 0.875, 0.884 | 329/659/700, 328/673/741, 329/559/564 | | 6.3, 6.2, 6.2 |
| bdb9b062 as the user `nobody` | **0.830, 0.836, 0.865** | 345/841/887, 348/751/761, 339/761/771 | 716/1,371/1,675, 683/1,377/1,384, 675/1,362/1,375 | 5.9, 5.9, 5.7 |
| bdb9b062, [groups of four](../group-runtime.md#goodput) | 0.899, 0.899, 0.899 | 330/428/451, 329/495/501, 330/488/565 | 648/979/979, 645/977/980, 647/1,018/1,027 | 4.3, 4.2, 4.3 |
| bdb9b062, `fixed-batch.toml` | 0.907, 0.910, 0.909 | 340/679/737, 336/586/612, 336/646/707 | 662/1,032/1,039, 661/1,027/1,334, 662/1,000/1,030 | 5.9, 5.8, 5.9 |

- The main job misses its aims of 0.94, of 400 ms at the 99th percentile and of 500 ms at worst. Groups are 0.024 below it (the aim is 0.02), and the fixed batch 0.014 (0.015).
- **An ordinary user gets 0.84, where the manual said about 0.88** from one run without the watch. Such a user also can't raise the control threads' priority, and these runs don't tell the two apart. Losses stalled the job for 218 to 542 ms, against root's 5 to 349. 594fb2cb did not run as such a user.
- 594fb2cb [got 0.89](goodput-with-the-watch.md#with-the-later-changes) on another machine of this kind, so the gain over it is 0.03 to 0.07.

After each turn, the main job ran for 33 s with only the leader's faults. It vanished at 4 and 20 s, was killed at 12 and 28 s, and came back after 2 s. A gap is the stall plus the median step. Goodput was 0.855, 0.882 and 0.864.

| the leader | seconds between steps | median | aim |
| --- | --- | --- | --- |
| is killed | 1.35, 0.89; 0.76, 0.52; 0.83, 0.61 | 0.79 | 0.8 |
| vanishes | 0.96, 0.98; 0.95, 1.04; 1.03, 1.25 | 1.01 | 0.8, **missed** |

## Single runs, on bdb9b062
| what | result |
| --- | --- |
| `bandwidth`, 256 MiB on 8 cores with the log; 2 hosts of 1 | 146 ms; the agent's core-seconds for a GB, 1.90 |
| 2 of 8 | 313 ms; 3.45 |
| 4 of 2 in bfloat16; with `round_partial_sums` | 611 ms; 4.12. 401 ms; 2.65 |
| 2 of 1 on 32 cores without the log, with 4.4% stolen | 74 ms, or 3.6 GB/s; 2.76 |
| `ddp.py blocks` | DDP 40.0 ms, instep 58.1: **1.45 times** |
| the hash of one core, from memory, ten times | 13.3 to 14.4 GB/s |
| `from_tokens` on sparse files of 200 MB in the cache, three times | 50 files: 31, 32 and 26 ms. 5,000: 384, 321 and 317 ms |

The sizing's 0.22 cores for each further worker is the difference of the first two rows, over seven. It was 0.12, and rests on these two runs.

## Not measured again
These figures left the manual for lack of time: `heavy`, `flat-out` against Gloo and MPI, distilgpt2, the fused AdamW, FSDP2 against hybrid sharding, a joiner on a thin link, a slow store, kept steps, exports and forks, a host with four cores, long steps that drift, and DiLoCo against plain averaging.
[figures-bytes.md](figures-bytes.md), [figures-pytorch.md](figures-pytorch.md) and the pages of those features have the older runs. Steps of 1 GiB, `no-log.toml` and the Python stand-in did not run either.

## Other workloads, on 9dd0c590
That commit is older than the release by the fixes to rollouts, to a slow joiner's loads and to a joiner's memory. The seeds were 62201 to 62203, and 62101 to 62103 for `medium`.
Every drill passed the checker, and none reloaded a healthy worker.

| workload, seconds | goodput | median step, ms | worst step, ms | the runtime's cores | stolen, % |
| --- | --- | --- | --- | --- | --- |
| `lumenfold-s3` with 24 hosts of one PyTorch worker, 50 | 0.838, 0.808, 0.832 | 353, 368, 354 | 693, 597, 630 | 2.1, 2.3, 2.1 | 0.0, 1.8, 0.0 |
| `medium`, 30 | 0.840, 0.831, 0.830 | 353, 354, 355 | 439, 599, 706 | 8.8, 8.7, 8.9 | 0.2, 0.3, 0.0 |
| `long-steps`, 100 | 0.918, 0.919, 0.918 | 4,499, 4,479, 4,479 | 4,783, 4,878, 4,704 | 1.5, 1.2, 1.3 | 3.8, 0.2, 0.1 |
| `mixed-speeds`, 40 | 0.889, 0.871, 0.886 | 554, 560, 572 | 1,037, 1,034, 1,030 | 3.7, 3.5, 3.9 | 0.2, 5.4, 3.7 |
| `mixed-speeds-calm`, 25 | **0.768, 0.863,** 0.901 | 576, 546, 530 | 1,070, 1,098, 1,033 | 4.0, 4.2, 4.0 | 13.1, 8.8, 0.9 |
| `grey`, 62 | 0.918, 0.925, 0.918 | 316, 316, 316 | 646, 647, 668 | 3.1, 3.2, 3.1 | 0.0, 0.0, 0.0 |
| `waves`, 105, one run | 0.860 | 430 | 14,234 | 3.8 | 0.0 |
| `negotiation`, 5 | 7.05, 7.28 and 7.24 million reports a second | 27, 26, 27 | 34, 36, 32 | 8.9, 8.8, 8.9 | 0.1, 0.1, 0.1 |

- **The first run of `long-steps` removed one healthy worker.** Its logs were not kept, so that is untraced. No other drill in this table removed one. The worst stalls of that workload were 284, 399 and 224 ms.
- `long-steps` had only run with one worker on each host, where it got 0.95. With 512 workers and two hosts away, 16,384 samples are 34.1 for each, so some take 35. That alone allows 0.975 (arithmetic).
- `mixed-speeds-calm` follows the stolen time, and met its aim of 0.90 only in the quiet run.
- 24 PyTorch workers and `medium` miss their aims of 0.85.

DiLoCo ran beside each `long-steps`, by `thin_links.py run --mbit 12 --compute-ms 200 --steps 400 --local-steps 100`. Its goodput was 0.923, 0.922 and 0.927, and its final loss 1.692 each time.

## The peers and the trainers, on 9dd0c590
`python -m peers --workloads main-job` had the seeds 62101 to 62103, torchft 0.2.0 and PyTorch 2.16.0. The turns had 0.0, 3.2 and 0.3% stolen.

| runtime | goodput | steps a second |
| --- | --- | --- |
| instep | 0.948, 0.929, 0.946 | 3.18, 3.11, 3.18 |
| torchft | 0.702, 0.688, 0.696 | 2.41, 2.36, 2.38 |
| DDP under torchrun | 0.431, 0.338, 0.439 | 1.63, 1.28, 1.67 |

`step_time.py --sizes small` had nothing stolen.

| trainer | DDP, ms | instep, ms | ratio |
| --- | --- | --- | --- |
| Trainer | 49.7, 49.1, 61.2 | 44.9, 51.8, 64.7 | 0.903, 1.056, 1.057 |
| Lightning | 44.6, 49.4, 57.7 | 49.8, 65.4, 46.5 | 1.116, 1.324, 0.806 |
| Accelerate | 44.1, 56.2, 51.3 | 47.8, 63.3, 48.9 | 1.083, 1.126, 0.952 |

The median of the nine is 1.06, and [was 0.95](figures-pytorch.md). The older code did not run in turns with this, and single runs differ by more than that, so a regression is neither shown nor ruled out.

## Large steps, on 9dd0c590
`taskset -c 0-7 python -m large_steps.bandwidth` timed 12 steps after 25, and 100 for 16 MiB. "No log" is `--save-every 600`. The second turn had up to 2.4% stolen, and the others none.

| a step; hosts of workers | the log, ms | no log | Gloo | no log, over Gloo | its aim | the agent's core-seconds for a GB: the log; no log |
| --- | --- | --- | --- | --- | --- | --- |
| 256 MiB; 2 of 2 | 352, 251, 262 | 177, 200, 136 | 302, 346, 312 | 0.57 | 0.5, **missed** | 4.41, 2.87, 3.23; 2.13, 2.21, 1.62 |
| 256 MiB; 4 of 1 | 345, 545, 387 | 386, 470, 306 | 276, 504, 322 | 1.20 | 0.9, **missed** | 2.35, 3.25, 2.57; 2.60, 2.89, 2.07 |
| 128 MiB and a state; 2 of 2 | 143, 168, 166 | 116, 92, 127 | 142, 184, 155 | 0.75 | 0.8 | 2.76, 3.13, 3.23; 2.05, 1.58, 2.28 |
| 16 MiB; 4 of 1 | 28, 35, 33 | 26, 33, 34 | 24, 26, 24 | 1.36 | | 2.68, 2.96, 3.09; 2.35, 2.80, 3.12 |

The first three ratios [were 0.49, 1.54 and 0.66](../large-step-profile.md#results), and before that 0.59, 1.39 and 0.75. So three runs don't settle such a ratio to better than about a tenth of itself.
