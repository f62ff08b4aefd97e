# How rounds are cut

Status: current.

This is about negotiated rounds. The last round that was announced beforehand has since given way to
[a standing plan](standing-plan.md).

## The problem
Goodput 0.90 under churn needs a calm step of about 322 ms at 300 ms of compute, and jitter alone takes 306. The first
version took 352 to 374 ms with 512 workers on a busy 32-core machine (on a quiet one it is much closer: see
[baseline.md](baseline.md)). The leader's timeline put 17 to 33 ms between the last
host's `commit` and the last vote, and the runtime used 5.7 cores.

Figures are median steps of `calm.toml` from single runs of 6 to 15 s, made to choose between ideas. Runs of one build
differ by about 2 ms on a quiet machine. [trade-offs.md](trade-offs.md) has repeated runs of the final design.

## What was tried
| change | one 32-core machine | 32 four-core VMs, with a store |
| --- | --- | --- |
| A round every 20 ms (`baseline`) | 352 to 374 ms, on a busy machine | 358 ms |
| Each round half of what is still expected | | 368 ms |
| The same, and the last round announced beforehand | | 399 ms, with no store, in a slow spell |
| The same, but no early round above a fifth of the step | 331 ms | |
| Chunks of at least 64 / 128 KiB, not 16 | 330 / 330 ms; 5.4 / 4.9 cores, not 5.8 | |
| `malloc` kept from returning memory | 333 ms | no change |
| Agent threads at nice -10; with a 0.3 ms slice; both | 330; 331; 331 ms against 332 | |
| One data thread, not two | 331 ms against 332 | |
| Huge pages for the arenas (`MADV_COLLAPSE`) | 331 ms, and one step of 900 | |
| `submit` copies with non-temporal stores | **328 ms** against 332; 4.7 cores, not 5.3 | |
| Reports every 8 ms, not 20 | **325 ms** against 331 | |
| Kept: fifths, the announced last round, 64 KiB, non-temporal stores, reports every 4 ms in the last third | **322 ms** | see [performance](../journal/runs/performance.md) |

## Wrong guesses
- **That fewer rounds would be quicker.** Halving gives four rounds instead of eight, but the first is 2 MiB and can't
  start before 200 ms. On VMs it took 80 ms, and the rest queued behind it. A slow network has to be kept busy early.
- **That announcing the last round would be the big win.** Alone it did little, because the leader learned of readiness
  30 ms late (a 10 ms poll, 20 ms of batching, and the slowest of 32 hosts). The round before the last was then still
  running when the step ended, and the last had grown from 470 to 760 KB. Quick reports near the end cured both.
- **That agents were waiting for cores.** A sum of 14 MB took 6 to 9 ms, and 2 ms once the workers slept. Priority changed
  nothing: they were waiting for memory, which 512 stand-ins saturate. That is why the non-temporal copy helped.
- **That 250 ms stalls on 192 VMs were TCP timeouts.** Nearly every probe was answered as a duplicate, so nothing had been
  lost. We concluded that VMs had stood still, which was a second wrong guess: see [detours.md](detours.md).

## The last round on real machines
On 32 four-core VMs we timed each part of the last round, of 440 KB: 12 to 15 ms to exchange it, 1 to sync it, **10 to put
it in the bucket**, and 4 for etcd. The seal, of a few hundred bytes, was put in 3.7 ms. Median calm steps, one run each:

| last round | direct | two levels |
| --- | --- | --- |
| one shard, chunks of 64 KiB | 337 ms | 335 to 338 ms |
| one shard, chunks of 12 or 16 KiB | 341 ms | 335 ms |
| four shards, put by four hosts; chunks of 64 KiB | | 327 ms |
| the same in six chunks each (kept) | 326 ms | 325 ms |
| seven shards | | 329 ms, with a slower etcd |

On one machine the same change cost 2 ms at 32 hosts and 8 at 64, for there the hosts share their cores and the store is
a directory, where each file costs its syncs. So shards are made small only for a bucket, and chunks only off loopback.

A least chunk of 64 KiB had also been the wrong measure. What counts is how much an owner takes in, and in groups of 8
that is a quarter of what it is among 32. At 64 hosts, reports every 38 ms also came too late for the last round to be
foreseen. Reports every 20 ms and chunks sized by intake took the calm step there from 349 ms to between 327 and 334.

## Why a guess is safe
The leader announces the last round when three steps running had the same tensors and nobody waited. A host starts it
when its own workers have the tensors, and declines it for good if one of them waits or all have called `commit` first.
No shard can finish without every host, so after a decline nobody has any of it, and the leader withdraws it and
negotiates as usual. We first meant to void the attempt instead, which is simpler, but that refuses the step of a worker
that had read its rank, with no fault anywhere.

## What is left
With a shuffled order no tensor is ready everywhere until the very end, so the whole 4 MiB is the last round: about a
core-second of work, 0.4 of it summing inside hosts, that 32 cores need some 35 ms for. Summing in arrival order would make
the bits depend on timing. Commit 10c8141 instead sums each tensor as soon as its own host has it, and copies that into
the round. In six alternating pairs of runs on a busy machine, it changed a step of about 380 ms by -20, -10, 0, -12, -22 and
+31 ms. On the same machine when nearly idle, it was +1, -5 and -9. The stand-ins were later by most of what the round gained,
since they share the cores. A gain of 5 ms where 30 are needed is not worth a second way to sum, so it is not in.
Larger chunks and a wider window changed nothing, and one data thread cost 15 ms.

On 192 one-core VMs, more rounds made steps slower, not quicker. With reports every 48 ms, and three or four rounds, the
median step was 588, 696 and 700 ms; with 19 ms, 763; with 115 ms and two rounds, 464 and 538. So reports quicken only up to
64 hosts.
