# The baseline

Status: record.

The tag `baseline` is commit a748fba7560f577bec65c334048bb0703ecd8425: the first that ran a cluster of real processes,
before any tuning. It was measured with its own drill and stand-in, in turn with ab1559d, on a 32-core AMD EPYC VM that
ran nothing else. The workload is lumenfold, cut to 60 s. All six runs passed the checker, and removed no healthy worker.

| commit | seed | goodput | step p50 / p99, ms | leader's cores | agents' cores |
| --- | --- | --- | --- | --- | --- |
| baseline | 2972 | 0.884 | 329.3 / 627 | 0.135 | 5.7 |
| baseline | 2893 | 0.899 | 327.8 / 469 | 0.131 | 5.6 |
| baseline | 2726 | 0.889 | 328.0 / 638 | 0.132 | 5.7 |
| ab1559d | 9731 | 0.914 | 319.2 / 567 | 0.148 | 4.7 |
| ab1559d | 5335 | 0.914 | 319.1 / 633 | 0.149 | 4.7 |
| ab1559d | 7099 | 0.919 | 319.0 / 596 | 0.147 | 4.8 |

The time beyond compute fell from 28 ms to 19, for a tenth more load on the leader. The stand-in got cheaper between the
two commits as well, so not all of the gain is the runtime's. The stall of a vanished host did not improve: 184 ms
(worst 363) before and 245 ms (worst 461) after, 13 samples each. No other workload was run on the baseline.

The baseline also ran the whole 180 s of `workloads/lumenfold.toml`, on a machine that other work kept far above its 32
cores: 246 steps checked to the bit, 32 epochs, 14 hosts vanished, no violation, and a goodput of 0.40 that measures only
that load.
