# Shared memory that a GPU has pinned

Status: current.

**The problem.** A copy between a GPU and ordinary memory runs at 15 GB/s to the host and 9 GB/s from it, and blocks its thread. From registered memory it runs at 55 GB/s, and doesn't block.
But the driver keeps the pages that it has pinned, and the agent punches holes in the heap of results to give memory back. On an H200, after a hole was punched and a 2 was written over a 1,
the CPU read 2 and the device read 1, without any error. A job would train on an old step's gradients, and a lone worker has nobody to differ from.

## Who may pin what
| option | verdict |
| --- | --- |
| Copy results into pinned buckets on the CPU, as before | Safe. It took 0.19 s of a step for 5.26 GB, none of it hidden. |
| Register and unregister around each use | 0.02 to 0.07 s for each GB, which is more than the copy takes. |
| Never give back anything that has held a round (the prototype) | Safe, but one backlog takes its memory for good, whatever `--memory` says. |
| The agent asks workers to unregister before it punches a hole | A paused worker would hold memory or be read wrongly when it wakes, and it needs messages both ways. |
| **The agent publishes how far the heap may be pinned, and that offset never falls** (chosen) | No worker has to answer. |

The offset follows the rounds in blocks of 64 MiB, and stays within the warm memory, which `--memory` bounds. If that bound falls later, what is pinned stays. Results beyond the offset
go through the driver's buffer. Only the sweeper's thread raises the offset and only it punches holes, so no hole can be on its way into a range that has just been allowed.
It first moves the range to huge pages, which is impossible afterwards. Hosts without a worker on an accelerator give memory back as before.

An arena's tensors need no such rule, since the agent frees them only with the arena. A snapshot's slices are freed as they are saved, so they are never pinned.

## A second mapping
One copy can't begin in a registered range and end outside it. The adapter cuts its own copies at the blocks' ends. But a program may copy `update[name]` to the GPU by itself, or copy into `step.buffer`, and
that would then fail for any array across a block's end. So each block is mapped a second time, and only that address is registered. It also ends a second risk: the block stays mapped until it is
unregistered, so no later job of the process can get an address that the driver takes for the old pages.

## When registering fails
Not every device can register a read-only mapping. The worker then warns once, and copies through the driver's buffer.

## Tests
`crates/worker/src/heap.rs` shows that no block that may be pinned loses its memory, also when the budget falls. The simulated device refuses a copy across a block's end, a range that is registered twice, and
one that is unregistered during a copy.
