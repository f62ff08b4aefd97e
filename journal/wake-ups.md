# Wake-ups, the last round, and what else a step waits for

Status: current.

## The problem
The main job computes for 300 ms, and its slowest worker for 305.6. A goodput of 0.94 needs a mean step of 319 ms with every fault included, so about 313 ms without them.
With [the audit](audit-off-the-path.md) and [the ledger](early-release.md) off the path, a calm step takes 320 ms.

[The later figures](runs/figures-goodput.md) follow the removal of the deferred audit, which these runs had.

## How it was measured
The commit "Add marks and switches that measure each change to the step's path by itself" is in the history, merged without its changes. It makes every process log the time of each hop, and has a switch for each change.
Its `ablate.py` runs the drills and prints the medians. All figures are from a quiet machine with 32 cores, which runs the whole fleet. Each is of a single run of 8 to 35 s.
Two runs of the same code differ by about 0.5 ms in the median step, so smaller differences are not established.

## Where a calm step goes
Beyond the slowest worker's compute, in ms. The parts are medians, so they don't quite add up.

| | lumenfold-s3.toml | medium.toml | negotiation.toml, with the profiler on |
| --- | --- | --- | --- |
| from the release until the median agent has it | 0.9 | 0.8 | 1.2 |
| until the last worker to finish has begun `apply` | 2.6 | 1.3 | 15.5 |
| that worker's time between `apply` and its step, with its share's hash | 1.9 | 3.7 | 0.1 |
| its `submit` calls | 1.3 | 3.2 | 0.2 |
| the rest of its lateness, such as waking from its last sleep | 1.2 | 3.8 | 0.1 |
| until the last round reaches the last lane | 0.6 | 4.9 | 3.7 |
| until the last local sum is done | 1.2 | 50.9 | 0.4 |
| the exchange | 4.4 | 7.5 | 3.1 |
| votes, and without a store the ledger | 0.4 | 0.8 | 3.2 |
| **in all** | **14.5** | **76.9** | **27.8** |

**The main job** is short of cores at both ends of a step. 512 workers wake on 32 cores, at about 0.2 ms each. All 32 hosts then end within 2 ms of each other, and their last round reads 218 MB and sends 26 MB through TLS.
Neither a higher priority nor more messages in parallel shortens it (below), so what is left is work, not waiting.

**medium.toml** has half of its bytes in its 16 largest tensors. They come last, and each worker shuffles them, so each is the very last on some worker, and none of those 16 MB is complete before the end.
The agents use 3.1 core-seconds a step, which makes 48 ms of all 32 cores for that half. A goodput of 0.90 leaves about 10 ms. Letting rounds start out of order could move the rest of the reduce-scatter before the end,
which is about 15 ms by arithmetic. It was not built. The all-gather can't move.

**negotiation.toml** spends 17 ms waiting for a core. Workers take 58% of the processor time, control threads 26% and lanes 10%. No function has over 6%, and the largest are cache misses in the stand-in.
The two SHA-256 of each signature take about 3% each.

## What each change gains by itself
| change | without | with | verdict |
| --- | --- | --- | --- |
| One futex wakes all of a host's workers, after every socket is written (`worker/doorbell.rs`) | main job 320.1 ms; negotiation 7.9 million a second | 320.0 ms; 8.2 million | Kept, for negotiation. |
| The leader writes to its hosts from up to six threads | the last agent has the release after 2.8 ms; negotiation 7.2 million | 2.3 ms; 7.5 million | Kept. |
| A small round is summed on its lane, if no other sum waits | from the last submission to the release, 6.6 to 6.7 ms | 5.8 ms | Kept. The run had every sum on its lane. The median step did not move beyond the noise. |
| A learner hashes its state while it waits, and takes its arena's page faults before it is admitted | a join's step takes 13 to 97 ms more | 2 to 5 ms more | Kept. The two were switched off together. |
| Local sums of unfinished stripes outlive an aborted attempt (`collective/kept_sums.rs`) | the step ends 66 to 77 ms after the abort | 55 to 71 ms | Kept. We had expected 17 ms. |
| A worker sorts its submissions' keys only when it waits for one | | | Kept, and not timed. The sorting took 1% of the processor time on a loaded machine. |

A learner's early hash is the one that its next replay checks first. A change to the state between the two is found as a drift in that replay's `apply` would be: by the next hash, and before any step rests on it.

## What failed
| idea | result |
| --- | --- |
| Cut small rounds among 13 or 26 owners in place of 6, so that each sends less | The tail grew from 6.6 ms to 6.9 and 10.1. The machine is short of cores then, and each message costs one. |
| Run lanes at a higher priority | 7.1 ms. No gain in medium.toml either. |
| Give the runtime's threads a scheduler slice of 0.3 ms | The step took 322.0 ms. |
| Huge pages for arenas of 4 MiB | 320.5 ms, as without. |
| Look keys up by their signature's bytes in the agent, in place of hashing | The lookup took 3.8% of the processor time, and the same hashing in the workers 3.2%. It misses the cache. |

## What a fault costs
Survivors wait 19 to 114 ms for the abort, which [the failure detector](failure-detector.md) decides. The next attempt then takes about 60 ms: the ledger's write, waking every worker, and the whole all-reduce at once.
A host that is lost early in a step costs nothing, since it is removed while the others still compute.

## The result
d05ed687 in turns with 759261fb, on seeds 23007 to 23009, which were drawn at random. Every run passed the checker, and no healthy worker was removed or reloaded. The runs are shorter than the workload files say.
Other tenants disturbed the machine: the last row has the time for which its cores waited for the host's, in each turn of about 118 s. That hurt both versions on the first seed, and mostly 759261fb on the others.
Its figure on a quiet machine is 0.875, so these runs overstate the gain.

| | 759261fb | d05ed687 | target |
| --- | --- | --- | --- |
| lumenfold-s3.toml, 72 s: goodput | 0.752, 0.823, 0.827 | 0.844, 0.924, 0.915 | 0.94 |
| commit lag at the 99th percentile, s | 1.23, 1.21, 1.34 | 1.02, 0.95, 0.95 | 1.1 |
| the runtime's cores | 5.7, 6.0, 6.1 | 6.2, 6.3, 6.4 | no more |
| the median stall of all 16 losses, s | 0.29 | 0.12 | 0.13 |
| the stall of the one pause, whose window has other faults too, s | 0.32, 0.23, 0.24 | 0.20, 0.08, 0.19 | 0.15 |
| medium.toml, 8 s, before its first fault: goodput | 0.64, 0.71, 0.68 | 0.71, 0.79, 0.75 | 0.90 |
| the runtime's cores | 5.9, 7.5, 7.0 | 8.0, 8.1, 8.6 | no more |
| negotiation.toml, 5 s: million reports a second | 4.5, 8.0, 7.7 | 4.5, 7.9, 7.1 | 10 |
| cores waiting for the host, core-seconds | 347, 106, 82 | 400, 2, 32 | |

The three targets of throughput are missed. In the main job the runtime takes more cores because it takes more steps: for each step it takes 3 to 6% less. In medium.toml it takes about a tenth more for each step.
Negotiation has gained nothing, and may have lost: it had 8.2 million before the lanes and the control threads' priority, in one run, and 7.1 to 7.9 since. The cause was not traced.

The drill gives a join a median stall of 0.10 s, since it takes the longest gap within 6 s, and most of those windows have a loss too. By the marks, a join's own step takes 2 to 5 ms more than a calm one.
