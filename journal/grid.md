# A grid of stable slots

Status: current.

## The problem
Above 48 hosts, 759261fb summed in two levels, with groups of about the square root of the fleet, cut from the ranks. Ranks shift at every loss or join. So with 1,000 hosts
[one join took up to 11,606 handshakes](thousand-hosts.md), each host had about 62 peers, and a last round took 219 ms. Nothing knew of zones: with three of them, two thirds of all bytes crossed between zones.

## What was built
- **Slots** (`protocol/slots.rs`) are part of the membership. A joiner takes a slot that has just been freed, or the next one. A hole is filled from the last slot of its zone.
- **The grid** (`protocol/grid.rs`) has circles of six. Two levels scatter the bytes over 36 columns. Above those, each column is a tree with a fixed owner in each circle.
- **Zones** are the last level. Each zone owns an equal part of each column, so 2 (Z - 1) / Z times the gradients leave each of Z zones. With 16-bit gradients, whose partial sums are twice as wide, it is 3 (Z - 1) / Z.
- A host that is catching up dials the members that it expects as peers (`host/expected_peers.rs`).
- Up to 48 hosts of one zone still exchange directly, in rank order. Among more, or with zones, the order of a sum now depends on the order in which hosts joined.

## Counts
New two-way links for one change, over 60 losses and then 60 joins. The first row is a model's, and counts one-way connections. The second is from `grid/tests.rs`.

| 1,000 hosts | peers of a host | median | worst |
| --- | --- | --- | --- |
| two levels by rank | about 62 | 12,861 | 16,186 |
| the grid | 6 to 19 | 13 for a loss, 6 for a join | 206 and 160 |

## The options
A model gave each message a fixed cost and each byte another, fitted to rounds among 192 machines. Its times for a round of 512 KiB among 1,000 hosts, on quick and on slow machines:

| layout | ms | messages of a host |
| --- | --- | --- |
| two levels, cut as in 759261fb | 50; 109 | 17 |
| a tree of six | 94; 232 | 2 |
| radix 10 | 28; 55 | 27 |
| **radix 6** | 26; 48 | 20 |
| radix 4 | 26; 46 | 17 |
| radix 2 | 34; 52 | 20 |

Radix 4 is no better in the model, and has a level more. The rest of this section is arithmetic.
- **Six owners at every level.** A circle of the third level then dissolves in all 36 columns at once, which makes 900 new links, and one that gains a host makes over 300. With trees above the second level nothing dissolves there.
  A tree's root moves up to a quarter more bytes than other hosts.
- **All left-over hosts in the last circle.** Its owners would send 3.2 times the gradients, where others send 2. They are spread over the last circles instead, which adds 35 links to the worst loss.
- **Zones of different sizes.** All zones must cut a shard alike, so the smallest decides into how many parts. With one host in some zone, every other zone would be a single tree, whose root moves 20 times the gradients.
  So the larger zones let their columns take turns, from shard to shard. Making such a host a guest of another zone was set aside, since that zone would export a result for each guest.

## Narrow types between zones
The aim was that at most 2.2 times the gradients leave a zone. If a partial sum is w times as wide as its type, (w + 1)(Z - 1) / Z times leave each of Z zones. `tests/all_reduce.rs` counts that to the byte.

| types | w | 2 zones | 3 | 4 | many |
| --- | --- | --- | --- | --- | --- |
| f32 and f64; any `min` or `max` | 1 | 1 | 1.33 | 1.5 | 2 |
| 16-bit floats; sums and means of integers | 2 | 1.5 | 2 | **2.25** | **3** |
| `sample_mean` of i32 | 4 | **2.5** | **3.33** | **3.75** | **5** |

**The promised results rule the bound out,** for any scheme in which one zone finishes an element from what the others send, directly or along a chain, and then sends them the result:
1. 16-bit floats are summed in f32 and rounded once. Take two different finite partials x and y that a zone might send. If the rest adds up to -x, the results are 0 and the rounded y - x, which for bf16 differ unless that underflows.
   The zone can't know the rest, so it must send different bits for x and y. Three bf16 terms can make any normal f32 but the tiniest, so that takes 32 bits, less a fraction of one.
2. Every zone but the finishing one must send such a partial, and must be sent a result, which can be any of almost 2^16.
3. So 48 (Z - 1) bits cross for 16 of gradient, and some zone sends at least 3 (Z - 1) / Z times its gradients. That is over 2.2 from four zones on, and it is what the grid sends.

A partial of f16 has a narrower range, and needs over 28 bits, so there the bound fails from five zones on. An integer sum must be exact or report an overflow, so by the same argument a zone of n workers must send log2(n) bits more than the type has,
and for a `sample_mean` n is the zone's weight. For i32 that passes 2.2 in four zones once n reaches 2^30, and in many zones once it reaches 85.
**So for integers exactness rules out the bound in general, but not in a usual job,** where partials could be packed tighter. Integer tensors are counters of a few bytes, so that was not built. The argument does not cover schemes in which zones ask each other back.

| option | what it gives | verdict |
| --- | --- | --- |
| Round a zone's partial to 16 bits | 2 (Z - 1) / Z | It changes results, and a sum that cancels between zones loses all of its digits. |
| Code partials without loss | Sums of 8 to 256 random bf16 terms with token counts for weights needed 26 to 27 bits, with an ideal code for the exponent and the trailing zeros. That gives 2.0 in four zones and 2.2 in six. With equal weights it was 17 to 24 bits. | Not built: no bound, and an entropy coder in the hottest loop. |
| Send the high bits, and the rest on request | No bound either | Not built: a further round trip between zones in each round. |

## What failed
**Stable slots got a healthy host removed.** In the simulator's starved fleet, only the host that filled a hole fell behind with its handshakes. Before, all had, and that had earned the fleet its slack.
A longer failure timeout for that host did not help: it was then removed as late. Its silence now adds 300 ms of slack for each of its new links, until the next step (`coordinator/shared/new_links.rs`).
That first cost a wave of 48 losses 2.8 s, since lost hosts had been moved too. So it applies only after one or two losses, and while few hosts are silent.
A single host that vanishes just after it was moved is still found up to 5 s later.

## What is left
- One change in 36 makes or dissolves a circle of the second level in six columns, and is the worst case above.
- Going from 49 hosts to 48 links every host to every other.
- The 36 roots move more bytes than the rest. A step of less than 36 shards is spread unevenly if some zone is tiny.
