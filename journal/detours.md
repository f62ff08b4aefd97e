# Lines that stand still

Status: current.

## The problem
On 32 four-core VMs a calm step had a median of 337 ms, but the exchange had a median of 21 ms and a mean of 24 to 49:
about one step in twenty took 200 to 900 ms longer. That was the largest loss on real machines.

We had put it down to VMs that stand still ([rounds.md](rounds.md)), since TCP had lost nothing. That was wrong. A VM that
pauses also calls `commit` late, and in these steps every host had called it on time and heard the seal on time. So we had
each host print whom it awaited. Every chain of waiting ended in one pair: one host waited for a chunk that the other had
sent long before, while both talked to everyone else. The VMs are joined by tunnels, and one tunnel had stalled. A plain
network does the same when the last packet of a burst is lost, and TCP waits 200 ms to send it again. A step needs every
one of about a thousand lines.

## Options
| option | outcome |
| --- | --- |
| Buffers of 2 MiB; Reno instead of BBR | tried, in runs of 10 s: no stall in one run with the buffers, but two of 300 ms in the next, which had both |
| Two levels, for a third of the lines | tried: two such stalls in 10 s |
| A second connection to the same peer | not tried: it would share the path |
| The sender watches its socket's unacknowledged bytes | not tried: no requests are needed, but it reaches under TLS to the descriptor, and ties us to TCP |
| **The receiver names what it lacks, through a third host** | below |

## How it works
When the oldest shard has taken twice as long as usual, a host asks each peer that owes it a chunk, by way of a third host
that has lines to both. Most of them are waiting too, and have nothing to say. One that sent the chunk long ago sends it
again the same way, and keeps to that detour until its direct line has answered a ping. "Usual" is the median of the last
five attempts' longest waits. Only the route changes: a chunk has the
same sender, attempt and place in the sum, and whichever copy comes second is dropped.

A sender keeps a partial until its shard has finished, and a result for one window of shards more.

## Numbers
Calm, on the same 32 VMs, one run of 30 s each. The later runs also have [smaller last shards](rounds.md).

| | exchange, median / mean | p99 step |
| --- | --- | --- |
| before, two levels | 20.3 / 26.9 ms | 638 ms |
| detours, two levels (10 were taken) | 12.0 / 13.1 ms | 362 ms |
| detours, direct (9) | 11.7 / 13.1 ms | 341 ms |

A link that is cut for good is now just a long stall. It used to cost 2.2 s and one of its ends. Four cuts among 8 hosts
cost a median of 3 ms and at worst 20, and nobody was removed. One end still goes if the detours fail too.

## A slow line is not a still one
We had thought that learning the usual wait keeps a slow network from raising alarms. But it is learnt only from attempts
that are over. In the first, or when the network suddenly slows, every alarm had everything that was merely queued sent
again, over two hops, which made the next alarm certain. An independent review showed it with 4 hosts and steps of
32 MiB on one shared link of 400 Mbit/s, where a step's bytes take 4.0 s. One run of 20 s each:

| | median step | bytes on the link, start included |
| --- | --- | --- |
| never asking | 4.15 s | 1.5 GB |
| asking whenever a shard is overdue | 18.3 s, with two attempts voided; the first commit took 38 s | 3.1 GB, for 2 steps |
| asking only peers whose line has brought no bytes for a usual wait | 4.14 s | 1.6 GB |

Whole chunks are too coarse a sign of life on such a link, so `flow.rs` notes every part of a payload. Besides, a sender
repeats a chunk only when it is half as old again as at its last copy, which bounds the copies where the detour is the slow part.

## What is left
The lines to the leader and to the store have no detour. A stalled one to the leader looks like a silent host, and one
to the store held a step for 370 ms in these runs.
