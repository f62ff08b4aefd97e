# Steps of a gigabyte

Status: current.

## The problem
`heavy.toml` has 1 GiB of gradients and 3 GiB of state on two or three hosts. It first ran at goodput 0.43, with a
4.1 s stall for a join, and one healthy worker was removed. With so few hosts each keeps everything, and in a drill they
share one disk: 2 or 3 GiB of log a step, and half as much again in snapshots, where the disk takes about 1.2 GB/s.

## What was wrong
- **Snapshots and learners competed with the log.** They had a thread of their own, so no vote queued behind them, but
  the disk was shared evenly. Yet the log is idle for the whole forward pass. Now the rest wait while the log has anything
  queued, apart from a trickle of 64 MB/s that keeps them from starving. (That [proved too little](bugs/306-307-busy-log.md).)
- **Hedged fetches doubled the reading.** A busy keeper looked like a dead one, so the learner asked the next as well.
  Now it does so only when the first has given it nothing at all for a while.
- **A void attempt's shards were still written,** ahead of the next attempt's. They are dropped from the queue.
- **Gigabytes were freed on the control thread:** a dead worker's arena, or a snapshot's image. That thread sends the
  heartbeats. We found this by reading, as the likely cause of the removal, and have seen none since.
- **Snapshots went on while a learner held the log,** when they free nothing.

On the development machine, one run each:

| | median step (4,000 ms are compute) | a join's stall | joiner admitted |
| --- | --- | --- | --- |
| before | 4,725 ms | 2,008 ms | 34 s |
| with all but the last | 4,355 ms | 143 ms | 52 s |

That stall was luck. With the last change too, three runs had stalls of 0.29, 1.58 and 2.64 s, and admitted the joiner after 22 to
42 s ([docs/performance.md](../journal/runs/performance.md)). We have not found out which of its reads still get in the log's way.

## What it costs, and what is left
The joiner pays: it reads a snapshot and some ten steps in the gaps of a disk that is nearly full with the log. Pushing it
a fresh snapshot from memory would avoid the disk, but is a second way to catch up, for fleets of two or three. Among 64
hosts each disk has a twentieth of the log.

The step in which it is admitted is still slow (5.6 s more), as three hosts now write to the one disk, and a snapshot gives the
newcomer its copies.

A host must hold its share of a snapshot in memory until it is written, because the next `apply` changes the state. Among
two or three hosts that share is all of it: three gradients' worth, beside one of results. So the aim of three a host
is out of reach there. Among 64 hosts the share is 0.14 of a gradient.
