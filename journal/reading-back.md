# Every object is read back by the host that put it

Status: current.

**The problem.** A store that confirms a put and keeps one wrong bit [cost the whole job](bugs/7005-last-sound-snapshot-is-deleted-unread.md) once the hosts were lost, since the snapshot before had been deleted by then. The scrub reads 4 MB/s, which is 66 minutes for a snapshot of 15.8 GB that lasts a few seconds.

| design | why not |
| --- | --- |
| The leader reads a new snapshot, and then deletes the old one. | 15.8 GB take 13 s on its line of 10 Gbit/s, and a new snapshot comes every 4 s. The store would grow, or the steps would wait. |
| The leader has the hosts read a share each, and then deletes. | It needs an order, an answer, a reassignment when a host is lost, and a saved mark for the next leader. A damaged put of the log or of a kept step would still be committed. |
| The put carries a checksum, which the store checks. | It shows what the store received, and not what it gives back. A directory has none. |
| **The writer reads its object back before it reports the put.** | Chosen. The writer still has the bytes, so a bad put is an ordinary failed put, and is written again. No message, saved type or rule of retention changes: a record names only what has been read back, and only a record releases anything. |

The comparison runs as the bytes arrive, so it needs no memory. A put's place among the parallel ones is free again while its object is read, so the reads overlap the later puts.
In a directory, the file is first dropped from the machine's cache. The bytes that come back count as a sign of progress, so that a slow read is not taken for a stalled put, but not as bytes written.

We first meant to read only snapshots. But a damaged part of the log costs the committed steps from there on, up to a minute's worth, and one rule for all objects is less code than two.

## What it costs
These figures are calculated for the example of docs/sizing.md: a state of 15.8 GB, and three steps of 5.26 GB a second.

| | 32 hosts | 64 hosts |
| --- | --- | --- |
| each host reads, for each snapshot | 494 MB | 247 MB |
| each host reads, with the log | 0.62 GB/s | 0.31 GB/s |
| that, beside the 34 GB/s that it receives for the sums | 1.8% | 0.9% |

The store gives out the 19.7 GB/s that it takes, in 1,200 more gets a second. A provider that charges for traffic between regions charges for that too. The leader reads nothing more.
A commit or a snapshot comes later by its last read. For an object of 16 MiB that is 0.2 s at 85 MB/s, and the store's latency. A loop that calls `advance` doesn't wait for that, and one that calls `commit` does in every step.

For workloads/lumenfold-s3.toml, whose store takes 50 to 250 ms, a segment of the log waits for the slowest of its parts' reads, and the segments are saved one after another. So receipts should come about 0.3 s later, far within the window of 10 s, and no step should wait. The hosts read 14 MB/s together for the log.
We measured that workload with 4 hosts of one worker, for 20 s and without faults, three times with each version side by side. The cores were busy with other work, so the goodput is low and says only that no difference showed.

| | commit lag, median | 99th percentile | goodput |
| --- | --- | --- | --- |
| 0.3.0 | 0.86, 0.82 and 0.79 s | 2.1, 1.6 and 1.3 s | 0.48, 0.50 and 0.56 |
| with the reads | 1.22, 1.14 and 1.08 s | 2.6, 2.2 and 2.3 s | 0.51, 0.48 and 0.59 |

Commit records are [not read back](bugs/7709-commit-record-is-not-read-back.md).

The simulator doesn't model the read, so there the store can still damage an object unseen, and the scrub's rules stay tested.
