# An agent's memory grew by 9 MiB an hour

Status: fixed. It was freed memory that `malloc` kept, and no leak.

**How it showed.** In [the soak](../runs/soak.md) the median agent went from 32 to 50 MiB, and was still growing.

**Cause.** A soak with three times the faults and steps of 40 ms ran for 5,025 steps and 2,219 epochs. By `mallinfo2`, an agent had 12 to 15 MiB in use throughout, apart from bursts, while its free memory grew from 12 MiB to between 53 and 69.
`heaptrack` followed 3.3 million allocations of one agent over 259 s. Of those 5.3 MB were still live, nearly all of them buffers of open connections. The coordinator's heap stayed at 6 to 7 MiB.

On 32 cores an agent has 36 arenas, and each may keep 32 MiB for the next step. `malloc_info` showed about 1 MiB in most, and 10 MiB in three. A fetch from many peers takes that much in read buffers.
So each arena grew to the largest burst that any of its threads had ever had, and the bound was over 1 GiB.

| option | private MiB of each agent, as means of 80 s | verdict |
| --- | --- | --- |
| As before | 22, 44, 48, 49, 51 and 31, 44, 47, 51, 53 | |
| `malloc_trim` every 20 s | the median of five: 29, 45, 50, 51, 53 | No gain. It skips the free end of every arena but the main one. |
| **That, and glibc's own threshold for the next second** | 30, 30, 28, 34, 33 and 26, 33, 30, 38, 31 and 33, 43, 49, 51, 43 | Chosen, but once a minute, since that second has more page faults. |
| Keep less, or have fewer arenas | not run | [Lanes](../lanes.md) need both. |
| jemalloc, whose freed pages decay | not run | It would change every figure of speed. |

The three variants ran side by side in one drill. The cost in speed was not measured.

**Test.** `crates/agent/tests/malloc.rs`.
