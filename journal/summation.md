# Summing fast, with bits that ignore timing

Status: current.

**The problem.** Results must be bit-identical on every member and between two runs with the same membership and
inputs. Float addition depends on its order, while rounds are cut by whatever was ready at the moment. And a host of
16 workers reads 64 MiB a step, so this is the agent's hottest loop.

## The order of a sum
Every element has the same tree: a left fold over a host's workers, then over the hosts of a group, then over the
groups. Groups follow from the number of hosts alone. Who *owns* an element changes from shard to shard, but every
owner would compute the same bits. `tests/all_reduce.rs` compares that with a naive reference for every type and
operation, for each fleet from 1 to 200 hosts, with random cuts and every event in a random order.

Set aside on reasoning alone:

| option | why not |
| --- | --- |
| add chunks as they arrive | overlaps summing with waiting, but the bits then depend on timing |
| a ring | an element's order depends on which chunk it fell in; and hundreds of hops |
| exact accumulators, for which order doesn't matter | several times the bytes on the wire |
| let the odd host of a larger group take turns as an owner | columns shift against each other, so every host needs a link to every other; as it is, 200 hosts have at most 27 peers each |

Details that would each have broken it: the empty sum is -0, or a host with no samples would change a sum of -0s;
no fused multiply-add; one canonical NaN at the finish, since the CPU and the compiler choose which one survives an
addition; `min` and `max` compare integers that sort like the floats. A weighted i32 mean is summed in i128, because
i64 overflows from 2^32 samples.

## The loop
Milliseconds for `sum_local` of 16 workers x 4 MiB, inputs not in cache, on one core of a shared Xeon that was busy
with other work. Each cell has two runs of `examples/kernels.rs`, each the median of 61.

| variant | f32 | bf16 | f16 |
| --- | --- | --- | --- |
| **4 sources a pass, 16 KiB blocks, AVX2** | 5.7, 5.4 | 6.5, 6.3 | 8.8, 9.3 |
| 1 source a pass | 7.4, 8.3 | 10.1, 10.7 | 17.7, 14.2 |
| 8 sources a pass | 5.3, 5.4 | 6.7, 6.1 | 9.0, 8.6 |
| 4 KiB blocks | 5.5, 5.5 | 6.6, 6.5 | 9.0, 9.1 |
| 256 KiB blocks | 5.8, 6.0 | 8.0, 7.2 | 13.4, 10.2 |
| SSE2 only | 6.7, 6.4 | 6.8, 7.4 | 19.1, 18.4 |

Several sources a pass matter most. Eight are no clear gain over four, and would leave hosts of four to seven workers
on the slow single-source pass. Blocking mattered less than expected for f32, which runs at about 12 GB/s whatever the
block, as do `max` and f64: it looks bound by one core's memory bandwidth. More speed must come from more cores.

In a quieter run, the same bytes as 400 tensors took 5.0 ms against 5.2 as one, 400 tensors of 64 bytes took 0.06 ms,
and finishing 4 MiB of f32 took 0.5 ms. The slowest kernel is the weighted i32 mean: 14.5 ms, and 7.9 to finish.

## Not done
- F16C. f16 is widened with portable arithmetic that vectorises, so the crate needs no `unsafe`. Going by bf16, the
  instruction could save about 3 of its 9 ms.
- A lone host copies its partial once more to finish it (the 0.5 ms above), so that one host takes the same path as many.
- `Tuning`'s defaults (48 hosts, 16 KiB, 8 shards) are the design's estimates and were not measured here.
