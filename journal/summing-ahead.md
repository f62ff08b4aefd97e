# Summing each stripe as soon as it is on the host

Status: current.

## The problem
A [planned round](standing-plan.md) started when all of its tensors were on the host, and the rounds before it had started. In medium.toml the last 16 tensors have half of the bytes, and each worker submits them in an order of its own.
So some round always lacked a tensor until the very end, and held up the rest. The last local sum ended 53 ms after the last submission.

## The design
Once every member's weight is fixed, the host gives its lanes all remaining rounds, and then tells them where each tensor is as it comes (`host/attempt/ahead.rs`). The exchange sums and sends a stripe when its own tensors are there.
No bit changes, since the order of a sum depends only on the membership. A round still *starts* as before, and only that is told to the leader.

So a shard can now be finished in a round that is then withdrawn, which the plan's design had ruled out. Everything that rested on that needed a rule:

| what rested on it | now |
| --- | --- |
| The host's digest | It is kept for each round, and a withdrawn round's is dropped. |
| Shards are looked up by their number in the step, which a later round takes over | The host discards a withdrawn round's buffers, and a lane its half-written shard. |
| A listener would keep such a shard, and could copy it to its disk in place of the right one | An attempt with listeners sums nothing ahead. |
| A worker on an accelerator uploads a finished round | It is shown a round only once all before it have finished too. Every host has then started it. |
| A sender forgets a result once it has finished a window of later shards | Withdrawn shards don't count for that. |
| A chunk is overdue, and a peer awaited, from the start of its shard | They are only once the round has all of its tensors here. Otherwise each backward pass would look like a stalled link. |

## The options
These are medium.toml's median steps without faults on a quiet AMD EPYC with 32 cores, one run of 9 s each, all with [the watch](watching-the-state.md).

| option | step, ms | from the last submission to the last shard, ms |
| --- | --- | --- |
| Whole rounds | 380.0 | 60.3 |
| **Stripes** | 355.0 | 37.7 |
| Stripes, with a window of 32 in place of 8 | 356.5 | 42.6 |

The main job's step went from 322.3 to 321.3 ms, which one run can't resolve.

Three ways to keep the old rule were set aside without being built. Summing only the next round ahead leaves the later ones waiting. Summing ahead without sending saves little with two workers on a host.
Holding one stripe of each shard back leaves nothing, since most shards are one stripe.

## What is left
- Every large tensor is the last of some worker, so the results of half the step still move after the end. That is 256 MB through TLS on one machine.
- A job with a spare always has a listener, and gains nothing. That needs shards that are looked up by their round.

## Tests
The simulator's `--always planned` has large tensors in varying order, and steps that leave the plan. In 1,000 seeds it summed 5,281 stripes ahead, and withdrew 97 rounds with finished shards and 67 half-finished shards.
