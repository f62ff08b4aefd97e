# The main job with the watch

Status: record.

993e3f0c and a8a45014 ran in turns on a quiet AMD EPYC with 32 cores, with the seeds 701 to 703, on which nothing was tuned. The second has [the watch](../watching-the-state.md) and [stripes that are summed ahead](../summing-ahead.md),
and other work of the same day, but not the later changes to the passes over a step's bytes or to a first loss. The workers were root, so they could use the watch. Every drill passed the checker, and none removed or reloaded a healthy worker.

| lumenfold-s3.toml, 62 s | 993e3f0c | a8a45014 | aim |
| --- | --- | --- | --- |
| goodput | 0.880, 0.894, 0.846 | **0.928, 0.928, 0.918** | 0.94 |
| the runtime's cores | 6.0, 6.3, 6.6 | 5.8, 5.7, 6.1 | |
| median step, ms | 335, 330, 347 | 320, 320, 320 | |
| 99th percentile of a step, ms | 473, 485, 624 | 401, 503, 485 | 400 |
| worst step, ms | 723, 614, 769 | 522, 571, 510 | 500 |
| commit lag: median; 99th percentile, ms | 655, 649, 663; 1,067, 1,023, 1,032 | 632, 632, 632; 956, 966, 956 | |

| medium.toml, 24 s with one loss | 993e3f0c | a8a45014 | aim |
| --- | --- | --- | --- |
| goodput | 0.775, 0.762, 0.750 | **0.838, 0.825, 0.825** | 0.85 |
| the runtime's cores | 9.2, 8.6, 9.0 | 9.0, 8.2, 9.3 | |
| median commit lag, ms | 731, 728, 732 | 677, 675, 680 | |

**Every aim is missed.** With neither change, as a worker without the right to the watch nearly has it, one run of 26 s got 0.877 with 6.0 cores.
With 24 PyTorch workers, which are not watched, one run of 40 s got 0.785 with 2.3 cores. It lost 1.6% of its time to other tenants.

## With the later changes
169f3958 has those changes too. It ran in turns with the release 594fb2cb, as root on the same kind of machine, with the fresh seeds 8101 to 8103. Every drill passed the checker, and none removed or reloaded a healthy worker.
Other tenants took 0.7, 0.1 and 1.3% of the release's runs, and 1.1, 0.1 and 0.1% of the others. The last column is [with groups of four](../group-runtime.md#goodput).

| lumenfold-s3.toml, 62 s | 594fb2cb | 169f3958 | aim | 169f3958, in groups |
| --- | --- | --- | --- | --- |
| goodput | 0.899, 0.889, 0.894 | **0.928, 0.933, 0.923** | 0.94 | 0.768, 0.768, 0.764 |
| the runtime's cores | 6.1, 6.3, 6.0 | 5.7, 5.8, 6.7 | | 4.1, 4.1, 4.1 |
| median step, ms | 327, 331, 327 | 320, 320, 321 | | 384, 385, 383 |
| 99th percentile of a step, ms | 614, 608, 552 | 471, 422, 433 | 400 | 577, 574, 584 |
| worst step, ms | 662, 621, 574 | 639, 613, 495 | 500 | 609, 617, 657 |
| worst stall for a lost host, ms | 335, 290, 247 | 319, 294, 174 | | 224, 232, 274 |
| commit lag: median; 99th percentile, ms | 643, 651, 644; 980, 1,073, 1,284 | 632, 632, 638; 954, 1,119, 1,013 | | 696, 700, 699; 1,091, 1,121, 786 |

The aims are still missed, except for one run's worst step. In the other two runs the worst step was at the job's first loss, which [waits longer](../takeover-time.md#a-jobs-first-loss).

## Where the rest goes
These are the means of a calm step of the main job, from time marks in one run of 12 s.

| ms | what | what limits it |
| --- | --- | --- |
| 6.0 | The slowest of 512 computations | The workload. |
| 3.1 | That worker's own calls, less its shorter compute | Copying 4 MiB, a share's hash, and the protection. |
| 2.1 | The last local sum | It reads 7 MB from memory. |
| 4.8 | The last round's exchange | An owner makes 31 sends in a row. It takes as long for 68 KiB as for 430, and with four times the owners. |
| 1.5 | From the last vote to the first `apply` | The profile of the leader and the agents is flat. |
| 3.3 | Until the slowest worker begins its `apply` | The leader's 32 sends take about 1.8 ms, and 16 workers wake on each core. |

That is 320.8 ms. A goodput of 0.94 allows 319 with the faults, which added 3 to 6. With a model of 64 KiB a calm step took 317.

**A loss** costs its detection, and then about 60 ms for the whole exchange again. Keeping the local sums of finished stripes too did not shorten that: 57 to 63 ms with it, and 51 to 71 without, so it was taken out.
Most stripes of an aborted attempt are unfinished, and were kept already. The rest is probably the 250 MB through TLS, which was not traced.

**A PyTorch worker** spent 18 ms of processor time in `apply`, 21 between its hashes and the next step, 19 in the step, and 5 in reading and hashing its state. That was before a joiner's searches were shortened, and includes them. It was not traced further.
