# Trade-offs, measured

Status: current.

Commit 4449c92 has the other side of each choice behind a variable; the next commit removes them. To measure again, build
it and give its program to `python3 -m figures --program` ([docs/performance.md](../journal/runs/performance.md)); the cases'
names are below. The machine is a 32-core AMD EPYC VM that ran nothing else, and every run passed the checker.

Calm runs had 512 workers and lasted 4 to 8 s, too short for goodput, so we compare the median step, of which 300 ms are
compute. Figures are the median (least to greatest) of three runs. Take differences of 2 ms or less for noise.

| case | what differs | step, ms | leader's cores | agents' cores |
| --- | --- | --- | --- | --- |
| `calm` | the defaults | 320.9 (319.8 to 321.0) | 0.15 | 4.4 |
| `each-calm` | a report for every tensor of every worker | 326.0 (324.5 to 326.2) | 0.44 | 5.4 |
| `unforeseen` | the last round is cut as tensors arrive | 324.3 (323.3 to 325.3) | 0.14 | 4.4 |
| `two-level-32` | two levels among 32 hosts | 322.7 (321.7 to 323.4) | 0.15 | 4.5 |
| `chunk-16` | least chunk 16 KiB, not 64 | 322.3 (320.8 to 324.1) | 0.15 | 6.1 |
| `chunk-256` | least chunk 256 KiB | 324.7 (322.9 to 327.9) | 0.15 | 4.3 |
| `two-level-64` | 64 hosts of 8, the defaults | 343.5 (341.0 to 349.5) | 0.18 | 6.5 |
| `direct-64` | the same, exchanging directly | 343.7 (336.9 to 348.7) | 0.18 | 7.3 |
| `store-5` | a store that takes 5 ms | 326.4 (324.8 to 327.1) | 0.15 | 4.3 |
| `store-50` | 50 ms | 370.6 (370.0 to 371.0) | 0.14 | 3.8 |
| `store-150` | 150 ms | 472.2 (469.6 to 473.6) | 0.12 | 3.1 |

## Reports
| negotiation workload | million reports/s | step, ms | leader's cores |
| --- | --- | --- | --- |
| bits, merged by host | 10.7 (8.9 to 11.4) | 18.1 | 0.38 |
| a message each | 2.23 (2.23 to 2.33) | 83.6 | 0.87 |

The naive design chokes at 2.2 million reports a second, with the leader near a full core. It does carry the main job's
614,000, at 5 ms a step and three times the leader's load, which breaks the limit of 0.25 core. By arithmetic it could not
carry 2,048 workers' 2.5 million. This is its kindest form: the messages still go through an agent, over loopback.
We kept bits.

## Relays
Commit 4e7fd61 has them, behind `INSTEP_TRIAL_RELAYS=<fan-in>`, and the next commit removes them. The leader groups the
hosts under relays, one level deep. A relay sends its children's reports, votes and heartbeats up in one frame, after at
most 10 ms, or 1 ms if a step may be waiting; a decision comes down once for each relay. Messages are numbered and kept
until acknowledged, so a host that is 120 ms late with a heartbeat says the rest again on its direct link, well before
the leader's patience ends. With a fan-in of 4 and 16 hosts vanishing in 40 s, there were 24 such fallbacks, no healthy
worker was removed, and the history passed.

The runs below had one worker a host, 1 MiB of gradients and a fan-in of 16, on twelve cores of a busy machine: three of
6 to 8 s each, alternating, all checked. They are `straight-64`, `relays-64` and so on in that commit's cases.

| hosts | path | step, ms | leader's cores | agents' cores |
| --- | --- | --- | --- | --- |
| 64 | straight | 344.5 (344.4 to 356.0) | 0.134 | 1.9 |
| 64 | relays | 355.6 (354.2 to 361.8) | 0.071 | 2.2 |
| 128 | straight | 457.8 (452.1 to 489.0) | 0.137 | 2.6 |
| 128 | relays | 477.6 (451.5 to 494.2) | 0.072 | 2.7 |
| 256, one run | straight | 852.1 | 0.113 | 3.1 |
| 256, one run | relays | 780.9 | 0.062 | 3.4 |

Relays halve the leader's load, and the agents pay more than it saves. The step is no shorter at 64 or 128 hosts, where
the ranges overlap. The pair at 256 favours relays, but the machine was so overloaded that it shows little. Since the
leader is far below one core either way, half of its load is not worth 500 lines and a second path that can fail.

This relay joins messages and does not intersect their readiness, so the leader still counts each host's tensors; one
that did could save more of the other half. And loopback has no latency, which favours the extra hop.

## Rounds, levels and chunks
Announcing the last round beforehand saves 3 ms a step, about a point of goodput; [rounds.md](rounds.md) has the history.
Direct exchange is no slower at 32 hosts. At 64 the two are level in time and two levels cost less CPU, so the switch stays
at 48. Loopback has no latency, which favours the extra hop. Chunks of 16 KiB cost the agents a third more CPU, and those
of 256 KiB cost 4 ms, so 64 stays.

## Carrying gradients, and patience
A host is lost every 6 s, in two runs of 20 s, so six stalls each.

| case | loss | stall, median / worst, ms | goodput |
| --- | --- | --- | --- |
| `carry` (the default) | killed | 16 / 53 | 0.930, 0.914 |
| `recompute` | killed | 305 / 349 | 0.887, 0.871 |
| `patience-200` | vanished | 124 / 265 | 0.900, 0.915 |
| 300 ms (the default; 13 stalls from the lumenfold runs of ab1559d) | vanished | 245 / 461 | not comparable |
| `patience-500` | vanished | 515 / 562 | 0.856, 0.871 |

Recomputing costs a whole step for each loss, so we carry. Patience is paid for in full at each silent loss. No setting
removed a healthy worker here, but one quiet machine can't show that side. Among 192 real VMs a healthy one was removed
after 354 ms of silence, so the default does not go down to 200.

## A slow store
The store's latency is added to every step in full, since the last round's put can't start before compute ends. By
arithmetic a calm job then has goodput 0.92 at 5 ms, 0.81 at 50 and 0.64 at 150. So 0.90 needs a store that answers in a
few milliseconds, or no store.

The other side is `--store-trails`, which [has since been removed](saving-behind.md). These runs had 8 hosts
of 4 on twelve cores of a machine that was busy with other work, three of 8 s for each cell, alternating. All passed the
checker. The cases are `waits-5`, `trails-5` and so on, and the figures are the median step in ms.

| the store takes | every commit waits | it trails |
| --- | --- | --- |
| 5 ms | 329.1 (329.1 to 339.3) | 324.0 (318.9 to 350.7) |
| 50 ms | 375.7 (373.7 to 378.7) | 318.8 (317.6 to 326.4) |
| 150 ms | 475.8 (465.7 to 478.1) | 323.5 (317.7 to 325.0) |

Trailing takes the store's latency out of the step altogether. At 5 ms that is within the noise, and not worth a promise;
at 150 ms it is nearly half as many steps again. The default still waits, since on spot machines the loss of every host
is a thing that happens.
