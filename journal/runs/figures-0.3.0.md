# The figures of 0.3.0

Status: record.

The manual's figures came from many commits, most of them from 0.2.0. These runs replace them. Each series had a fresh virtual machine with 32 cores of an AMD EPYC (Zen 3), which ran nothing else. The processes were root's, unless a row says otherwise.
Nothing was tuned on these seeds. "Stolen" is the share of the processor time that the hypervisor took during the run. The drills are shorter than their files say. Every run that was started is listed.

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
