# The window, and budgets of memory and disk

This was written from the code and its commit (81e1fafe), since the notes of the first trials were lost. No other design was measured.

**The problem.** The window of uncommitted steps was 512 MiB. Above 256 MiB a step it held one, so the store's latency was added to each step. Nothing bounded a host's memory or disk, or said what a job would need.

**The window** has six steps, or 512 MiB if that is more: one segment is being committed, one is being written and one is gathering, and each may have two steps. While steps are [committed by snapshot](commits-by-snapshot.md) it has all the room that there is, for up to 60 s.
The leader takes the least room of any member's host from the heartbeats. A store gets parts of at most 16 MiB, so that many are in flight and a repeat is cheap.

| budget | what a host needs | without the flag |
| --- | --- | --- |
| `--memory` | the state once, a step for each worker, one for the open attempt, and three for the window | Results may take half of what is free, so that hosts which share a machine leave each other room. |
| `--disk`, without a store | two snapshots, eight steps and 16 MiB | what is free |
| `--disk`, with a store | nothing, since the disk is a cache | nine tenths of what is free |

**The error comes before step 1,** although an optimizer makes its buffers only in that step. So until then the state counts as at least three times the gradients, which is Adam's size. A job with plain SGD is asked for more than it needs.

**What is not bounded.** The workers' own models are outside `--memory`. [Kept steps](kept-steps.md) are not in the amount that the error names: without a store, a job whose kept steps fill `--disk` waits for room.
